# Recomputing a round quickly

## Problem

A round of 40 x 60 MB should verify in at most three times what one core needs to hash its inputs, in under 1 GB a
process. Hashing takes 0.41 to 0.6 s from the page cache, so the budget is about 1.4 s. The arithmetic alone is 1.5 CPU s,
and the inputs are 2.4 GB, so the work must be parallel and must stream.

## Design

A fingerprint needs a whole file in order, and the arithmetic needs one range of every file. Threads hash the files, and
processes take ranges of 131,072 elements. The alternatives below were rejected by reasoning, not built.

| Alternative | Why not |
| --- | --- |
| Measure the norms, then accumulate in a second pass | Twice the arithmetic. One pass with the manifest's claimed clip factors also yields the norms; if those confirm the factors, the model is right |
| One update for each worker | 120 MB of sums in each, outside the cache, and no trimmed mean |
| Threads for the arithmetic | About 15 short numpy calls for each segment contend for the GIL |

Reading each file twice allows a directory that someone else controls to serve the certified bytes to the hash and other
bytes to the arithmetic. Both readers therefore hash every range, and the digests must agree. That triples the hashing,
about 0.9 CPU s more. A test serves a substitute to one reader.

## What was slow

Every figure here is from a 32-core machine that other jobs kept at a load of 10 to 200. Wall times are upper bounds.

| Step | Wall s, 16 workers | CPU s | Cause |
| --- | --- | --- | --- |
| First version, spawned workers | 3.9 to 4.5 | 49 to 51 | |
| `OPENBLAS_NUM_THREADS=1` | 2.7 | 25 | Importing numpy starts 32 threads that spin for 3.2 CPU s, in every process |
| Fork instead of spawn | 3.1 | 7.0 | Each spawned worker repeated 0.9 s of imports |
| Import `ml_dtypes` only for bfloat16 | 1.7 to 3.6 | 5.2 to 7.7 | That import takes 0.57 to 1.1 s. It also delayed every other command that reads tensors |

The wrong guess was that the arithmetic would be the cost. It was 3% of the first version's CPU time. The steps ran under
different loads, so their wall times do not compare. `replay` still spawns, because its client has a thread.

## Result

The last three alternating runs, with 60 to 150 runnable tasks on the 32 cores:

| Workers | Verify s | Ratio to hashing | CPU s | Peak memory of a process |
| --- | --- | --- | --- | --- |
| 4 | 1.50, 2.99, 1.81 | 2.6, 5.6, 4.2 | 4.7 to 5.1 | 76 MB |
| 8 | 1.62, 2.12, 1.40 | 3.4, 4.8, 3.0 | 5.0 to 5.5 | 76 MB |
| 16 | 1.94, 2.36, 2.01 | 4.7, 5.5, 4.1 | 5.2 to 6.4 | 76 MB |

The memory target is met. **The time target is not shown:** no run had an idle machine. Five CPU s over 8 free cores, after
start-up, would be about 1 s; `python -m benchmarks.audit_replay --workers 4 8 16` settles it. The default is 8, because 16
was slower in nearly every loaded run. If that persists on an idle machine, suspect the parent, which receives the model
through a pipe while its threads hash.

Against a live cluster of 40 members, before the first and last fix and at a load of about 30, `replay` took 12.2 to 12.4 s
and `export` 9.3 to 9.6 s, at a peak of 548 MB. One event loop reads, decrypts and re-encodes all 2.4 GB. That misses the
ratio by far and was left alone: a 1 Gbit/s link needs 19 s for the same bytes.
