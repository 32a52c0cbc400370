# Replaying from the cluster in several processes

## Problem

For 40 x 60 MB, `audit replay` took 12 s and `audit export` 9 s ([62](62-replay-speed.md)). One event loop received,
decrypted and re-encoded 2.4 GB, and `replay` wrote that plaintext to a temporary directory for the offline verifier.

## Options

| Option | Verdict |
| --- | --- |
| The same files in shared memory | Nothing on disk, but 2.5 GB of memory that no process's resident size shows. Kept only for the trimmed mean, which needs every input at once |
| One range of every input for each worker, as offline | A fingerprint needs its payload in order, so every worker would need every byte or a second read |
| Whole updates for each worker, with private sums | 120 MB of sums for each worker, and a merge |
| Whole updates for each worker, with shared sums | **Chosen.** Integer sums commute, so a byte-range lock for each 4 MB of sums is all the coordination |

Only the last was built. A read already verifies the fingerprint of the buffer that the arithmetic then uses, so the range
digests of the offline path are not needed. Both paths share every check after the measurement. The workers fork before the
client's thread starts, and each opens its own client.

`ProcessPoolExecutor` cannot interrupt a running task, and an export must not remove its directory while a worker writes to
it. Each worker therefore exits when a pipe becomes readable. A test kills one worker while the others wait for paused nodes.

## Result

`python -m benchmarks.audit_replay --repeats 2`, 8 workers, on 32 cores with a load of 10 to 18 from other jobs. Hashing the
inputs on one core took 0.42 to 0.43 s. The earlier figures had a load of about 30, so the comparison flatters the change.

| Command | Before, s | After, s | Ratio to hashing | CPU s | Peak memory of a process |
| --- | --- | --- | --- | --- | --- |
| `replay` | 12.2 to 12.4 | 2.29, 2.19 | 5.3, 5.2 | 9.8, 9.4 | 326 MB |
| `export` | 9.3 to 9.6 | 5.43, 3.09 | 12.5, 7.3 | 29.7, 11.9 | 148 MB |
| `verify`, unchanged | | 1.49, 1.47 | 3.5, 3.5 | 5.8, 5.6 | 75 MB |

The target is a ratio of 3. `replay` spends 9.4 CPU s, which is 1.2 s on 8 cores before any start-up. `export` also writes
and syncs 2.5 GB.

## More workers do not reach the target

On an idle machine, three alternating runs each at 40 x 60 MB, with 0.50 s of hashing:

| Workers | Wall, s | CPU s |
| --- | --- | --- |
| 8 (the default, kept) | 2.78, 2.69, 2.73 | 10.4 to 11.3 |
| 14 | 2.43, 2.60, 2.30 | 12.4 to 14.6 |
| 20 | 2.33, 2.36, 2.59 | 15.2 to 18.4 |

One trace, of 16 members on a busy machine, shows why. Of its 2.17 s, 1.27 s do not depend on the number of updates: imports
0.42 s, the fork and the ledger 0.18 s, the two models 0.34 s, the final pass 0.14 s and the exit 0.18 s. A worker's first update
then takes 0.5 s, with new connections and new pages, and each later one 0.3 s. So even one worker for each update would need
about 1.8 s, against a target of 1.5 s. Reading the models beside the first updates could save up to 0.3 s; it was not built.
