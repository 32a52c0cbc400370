# 1282. The earlier reproductions, repeated

A model ran the testers' reproductions for release 0.2 against 1eabf21, each once, on 4 overloaded cores. They are not in this repository.

| Set | Run | Passed unchanged | Passed after a port or a rerun | After a fix | Known issue | Open |
| --- | --- | --- | --- | --- | --- | --- |
| Scripts of the testers | 144 | 130 | 13 | 0 | 1 | 0 |
| Their further cases | 24 | 23 | 0 | 0 | 1 | 0 |
| Their controls, with the ports | 138 of 144 | 132 | 4 | 0 | 0 | 2 |
| Older scripts | 51 | 43 | 4 | 2 | 0 | 2 |
| Tests of the reviews, with controls | 55 | 50 | 3 | 0 | 2 | 0 |

The fixes are [1280](1280-submit-without-memory.md) and [1281](1281-oversized-layout-of-a-task.md). The long load and size scripts did not run.

## Ports

- **A new refusal or option:** `--task`, `parent=` after a rollback, `allow_unchecked_model`, weights and an auditor at founding, `--accept-risks`, a new auditor's `keys sync`, both rounds of an
  upgraded update, and a trained adapter. Two scripts had passed only because such a refusal preceded their trigger. They pass with it too.
- **Changed internals:** the signing log is written after the upload, a first vote log needs `unused-validator-key`, and two functions have other signatures.
- **Changed behavior, where the port expects less:** a node that cannot restore in time declares itself lost and returns ([520](520-nodes-return-by-themselves.md)). Replacing the aggregators ends the
  round, and the next one gets the model ([731](731-replacing-every-aggregator.md)). A trainer waits 60 s for a lost model before it starts without momentum, so that script waits 90 s instead of 60.
  Two scripts expect one automatic declaration instead of two.

In one of three runs, the validators declared the restoring node lost. Its start probably took longer than the script's `lost_after_seconds` of 15, which was not measured.

## Open

- With 7 members and a region of 8 nodes down, the validators declared 6 lost, and the repair did not finish in 150 s. Once the owners had declared the other two, it took 3 s and lost nothing. The two
  controls also waited in vain for a second member's nodes to be declared. That fits the floor of 520.
- 60 `Client` objects of 15 tasks in one process finished no round in 5 minutes. The script passed on 0.2. The cause is unknown; garbage collection took about 40% of the time in one sample.
