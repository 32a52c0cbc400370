# 2584. A client's writes, and a round of 2 GB

## The writes do not explain the slow bursts here

[2471](2471-one-machine-against-release-0-3.md) suspected the clients' 120 MB a round for stalls of up to 48 s. At 60 MB those are the outbox file and the model's copy. The shards and the pair
masks stay in memory. I ran `fedvault bench --privacy plaintext` with 12 members on 7 cores, alternately with both files empty:

| Six warm bursts each | Seconds | Clients' CPU seconds |
| --- | --- | --- |
| As it is | 4.25, 4.66, 5.01, 4.81, 4.26, 4.54 | 5.2 to 7.0 |
| Without the two payloads | 5.54, 4.77, 4.69, 4.43, 4.19, 4.06 | 4.6 to 6.0 |

The disk's writes fell by half, and no burst stalled or became measurably faster. With only the file operations of 24 members, the shards took 1.2 to 1.3 s. An outbox file raised that to
1.8 to 2.5 s, whether or not it was synced or deleted, so its cost here is the page cache. This disk writes 1.7 GB/s. **The cause of the stalls on the other machine remains unproven.**

Both files stay. Without the synced outbox file, a power loss after the reservation costs a member its masked round. Without the model's copy, a restarted member downloads the whole model instead of a delta.

## A whole round of 2 GB

`python -m benchmarks.large_round 2000 --aggregators 3` ran with 4 members and 8+4 shards, and nothing failed. [The manual](../docs/performance.md#large-updates) has the figures.

The run took 89 GB of files at its peak, of which each aggregator had 18: four inputs, the parent, the sums, and the slices of two models. I had estimated 14. With three aggregators, each has every slice.
The stored shards are 18 GB, and a home needs its model, its update and its shards, which are 7 GB.
