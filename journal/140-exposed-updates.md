# Configurations that expose an update

**Problem.** One member with `weight = 7815` and three with the default of 1 made the model that member's update. Founding and proposals
accepted it: `test_proposal_must_accept_every_update_that_it_exposes` failed with "DID NOT RAISE" in all 7 cases.

I measured the relative L2 error with which a reader gets the first of three independent Gaussian updates of 10^6 elements.

| Weights of the inputs | From the model | After the second member subtracts its own update |
| --- | --- | --- |
| 1, 1, 1 | 82% | 100% |
| 700, 100, 100 | 27% | 14% |
| 256, 32, 16 | 20% | 6.2% |
| 20, 1, 1 | 11% | 5.0% |
| 38, 1, 1 (the first limit) | 6.1% | 2.6% |
| 199, 199, 1 (the second limit) | 71% | 0.5% |
| 7815, 6000, 1 | 61% | 0.013% |
| 7815, 1, 1 | 0.031% | 0.013% |

- A bound on the share of the total weight misses the round of the heaviest and the lightest members, so the rule uses that round.
- A bound on the share of the model misses 7815, 6000, 1, which `--add` without `--weight` produced. Hence the second limit. It also
  covers a `min_updates` of 1 or 2 without a special case.
- The two limits are judgments. Of 2,000 draws of weights from 1 to 9,000, they refuse 34 with 4 members, and none with 7, 10 or 40.
- I suspected `trimmed_mean` of three inputs, which is the median. A third of its elements equal one member's, but the error is 88%, so it
  stays allowed.

Partly given weights are always refused. An explicit `min_updates` of 1 or 2 still founds a consortium, as release 0.1 documents, and every
command that prints the genesis names the exposed members. A proposal needs `--accept-risks` for it, because suspensions lower
`min_updates` without anybody typing it. The weight in a newcomer's public file is its own claim, and is now ignored.

The rule does not cover members that collude, or inputs that are far smaller than the others.
