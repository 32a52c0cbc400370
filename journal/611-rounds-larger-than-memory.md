# Rounds that exceed the servers' caches

## Problem

With 1,000 trainers of 60 MB, each of 40 aggregators has 4.7 GB of active slices, and each of 5 has 36 GB. The limit was 2.5 GB. Beyond it, each new slice was
encrypted to the disk, and read back at once to be added. Each of 160 storage nodes gets 530 MB, and cached 128 MiB. It evicts the oldest shard, which in a
burst is the next one that the aggregators read.

## An aggregator's slices

| Option | Verdict |
| --- | --- |
| Drop a slice once it is summed, and read it again if it is clipped or revoked | The arithmetic allows it, because the sums are integers. **Rejected for liveness.** A machine must serve every stripe that it has measured until the round ends ([541](541-aggregators-serve-what-they-have-read.md)), and an input cannot be excluded after the decision. A sender whose holders answer only once could then halt the round, by being clipped or by revoking. |
| **Spill the summed slices first** (e85ec582) | Chosen. A spilled slice is then usually never read. Those that are clipped, and so not yet summed, stay in memory for the computation after the close. |
| **A quarter of the host's memory, up to 16 GB** (e85ec582) | Chosen. All workers share that budget, because a small share of the slices belongs to one worker. |

Five aggregators with 1,000 trainers therefore still write 20 GB or more each. No round of that size was timed for this entry.

The sums take only the changed multipliers (c263bfb5), in passes of 16 updates, so that the slices that return from the disk are bounded. The final computation
compares the sums with the decision's multipliers, so a lost change costs time, and never changes a model.

## A storage node's shards

On a shared machine, the handler took 1.45 ms of CPU time for a read of 470 kB from the disk, and 0.04 ms from the cache: the mean of 70 reads.

| Option | Verdict |
| --- | --- |
| Load the whole shard at the first miss, as for a model | Each of 40 aggregators reads a thirteenth of it. If they are further apart than the cache holds, the disk reads 13 times as much. Not built. |
| **A cache of 1/32 of the host's memory, from 128 MiB to 1 GiB** (26fd040c) | Chosen. A host of 16 GiB caches the whole round. Only current rounds fill it, so a small consortium uses no more memory than before. |
