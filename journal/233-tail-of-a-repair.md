# 233. The tail of a long repair

## Problem

[205](205-concurrent-repairs.md) projected 1.3 hours from 5 s of steady rate, while its whole runs gave 3.0 to 3.4 hours. With 14 blobs for each node, a start and a random tail could explain that.

## A longer run

`python -m benchmarks.repair_rate` writes its history without the network's limits, and then loses 2 of 22 nodes, twice. With `--scale 8 --rounds 80`, a node repairs 80 to 95 blobs.
Scaling keeps the time and the round trips of a blob, and divides its CPU time. All runs repair six blobs at a time, on 32 otherwise idle cores.

| Run | Blobs | Seconds | The last fifth, s | Steady MB/s for each link | Projection from the whole run, hours |
| --- | --- | --- | --- | --- | --- |
| Unscaled, 16 rounds (5fae241) | 358 | 19.2 | 6.4 | 84 | 2.39 |
| Scale 8 (d28b0f4) | 1,589; 1,694 | 74.6; 82.4 | 32.8; 33.3 | 98; 98 | 2.07; 1.93 |
| Scale 8, rotated repairers (1be71ae) | 1,638; 1,712 | 58.0; 63.6 | 15.1; 15.1 | 97; 100 | 1.56; 1.48 |

The tail had grown with the run, so it was no fixed cost, and a year's repair would have had it too. I first suspected a timer, because both tails were 33 s, and then
the placement's ranking, whose first nodes proved even to within 14%. But a sender gives shard 0 to its *nearest* node, and the holder of shard 0 was the first repairer.
The order of the repairers now starts at an index that follows from the shard root. I did not count the repairs of each node; the shorter tail is the evidence.

The steady rates project to 1.37 and 1.34 hours. The whole runs still include about 3 s before the first commit, and the random imbalance of 90 blobs for each node, against
8,000 after a year. The largest node of the unscaled run took 245 MB, after 16 rounds without a restart.

## Failed

The first long run, at scale 4, checked every round of its history. That took 233 s, and the run timed out before its result. An unscaled run of this length needs 150 GB,
so the rate at full size has only the short runs: 84 MB/s here, and 98 and 104 MB/s in 205. The goal needs 89.
