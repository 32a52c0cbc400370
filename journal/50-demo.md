# The demo within 24 GB on 2 cores

## Memory
A submitting member holds a model, its update, a copy and the shards: about 6 payloads, so 40 at once would need about
14 GB beside the servers. As many members submit at a time as there are cores, up to 8. The demo's times are therefore not
the burst figures.

Peak proportional set size of all processes, sampled every 2 s, on 2 pinned cores:

| Run | Total, MiB | Storage nodes | Aggregators and workers | Validators | Demo |
| --- | --- | --- | --- | --- | --- |
| 40 members, 1 round | 11,517 | 6,430 | 3,763 | 689 | 635 |
| 20 members, 3 rounds | 7,498 | 3,000 | 3,132 | 260 | 1,106 |

A storage node has 38-40 MiB in both, so it does not grow over three rounds. The second run took 181 s. The first took 371 s,
but shared its cores with an overload test, so it shows only that the demo survives that. One machine does the work of 40, so
the demo's rounds have a deadline of an hour; they close early.

## The independent check
`cli/reference.py` computes the clipped mean in plain float64 and imports nothing from `aggregation/`. It generates each
update again instead of keeping 2.4 GB. A model must be within one float32 spacing in every element.

## Interruption
- Threads for members were rejected: a blocked client call would delay Ctrl-C, or write into a home during its deletion.
- `multiprocessing.Pool` came first. An idle worker holds the task queue's lock, and `terminate` takes that lock, so a SIGTERM
  to the whole process group (what `timeout` sends) could hang the cleanup. The test missed it, because it signalled while the
  workers were busy. Found by reading. `ProcessPoolExecutor` notices dead workers, and the test now signals idle ones.
- The Ctrl-C test failed only when the suite ran in the background: the demo ignored the signal and finished its 1,000 rounds.
  A shell starts background commands with SIGINT ignored, and Python then installs no handler. The entry point installs it.
