# One scaled update against each rule, with real training

## Question

Does the default rule keep held-out loss within 5% of an honest run when one member scales its update?

## Method

`python examples/finetune/run.py --rounds 6 --rule RULE --update-scale SCALE`: 4 members with equal weights fine-tune
distilgpt2 (LoRA rank 8, 10 steps a round) through a local cluster. Each trains on the generated notes of one
department, and the held-out notes cover all four. The last member multiplies its delta in every round. One run per
row, with the same seeds. Model 0's loss is 4.471.

| Rule | Scale | Round 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `clipped_mean` | 1 | 2.441 | 1.461 | 1.179 | 1.016 | 0.882 | 0.795 |
| `clipped_mean` | 100 | 2.478 | 1.566 | 1.188 | 1.013 | 0.866 | 0.793 |
| `mean` | 100 | 19.324 | 11.029 | 8.058 | 10.352 | 9.838 | 9.549 |
| `clipped_mean` | -100 | 3.942 | 3.491 | 3.263 | 3.511 | 3.205 | 3.513 |
| `trimmed_mean` | 1 | 2.377 | 1.447 | 1.162 | 0.973 | 0.852 | 0.764 |
| `trimmed_mean` | -100 | 2.586 | 1.751 | 1.721 | 1.744 | 1.778 | 1.790 |

## Findings

- With a scale of 100, the default rule ends 0.2% below the honest run. It is within 2% in every round but the
  second, where it is 7.2% above. The plain mean destroys the model in one round.
- With a scale of -100, the default rule misses the 5% target by far: the loss stays below model 0's, but ends at 4.4
  times the honest run's. The clipped update has twice the median norm, so it cancels about two of the three honest
  ones. At 40 members it would cancel two of 39; that size was not measured.
- The trimmed mean does better against the negated update, but also misses the target. Part of each gap is
  unavoidable here: the bad member is the only one with its department's notes, a quarter of the held-out set. That
  part was not measured separately.

## Decision

The default stays. A factor that falls faster than `bound / norm`, or excluding large updates, would improve the
-100 row, but a member that scales by -2 stays at the bound and has the same effect under any rule that looks only at
norms. The remedy for such a member is governance: its clip factors are in every manifest, and it can be suspended
and the model rolled back. `docs/arithmetic.md` states the limit.
