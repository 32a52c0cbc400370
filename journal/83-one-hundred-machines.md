# 100 members on 100 machines

The method is that of journal 80: 1 Gbit/s links, six regions and 60 MB updates, on shared virtual machines with traffic
through tunnels. Uneven updates arrived over 75 s. Each of the five models matched a float64 computation.

| | 40 members | 100 members | Ratio per byte |
| --- | --- | --- | --- |
| Close-to-model, uneven, s | 3.72, 4.55, 3.80 | 6.27, 6.13 | 0.65 |
| Of which the model's read, s | 2.00, 2.47, 2.43 | 4.85, 4.88 | 0.80 |
| Median time to saved, s | 1.66, 1.52, 1.60 | 1.61, 1.44 | |
| Maximum time to saved, s | 3.2, 3.1, 3.2 | 2.9, 4.1 | |
| Commit of an update, s | 0.12 to 0.14 | 0.16 | |
| Burst round with new connections, s | 31.4 | 76.0 | 0.97 |

A central server would need 52 s to send 100 models, by the measurement at 40. In the middle of a round, one
aggregator's host had a validator of 63 MB, storage nodes of 54 to 124 MB, and workers of up to 1.2 GB, shared memory included.

## Relaying pays at 100 members

With the prototype in commit e73a098 (journal 81), the model's read took **2.79 and 2.76 s**, against 4.85 and
4.88 s. With new connections, the comparison is the first of those against 6.45 s. These were burst rounds, of 67.7 and
64.1 s, and did not alternate with the default. At 40 members the same code took 2.7 to 3.2 s, so its time does not grow
with the members, and it should win from about 55. It is not in the product: it has no tests, any member can evict a
relay's one shard, and a relay checks the reader less strictly than a holder does.

## What limits 300 members

These are projections from the figures above, for 1 Gbit/s and 60 MB.

| Limit | At 300 members | Remedy |
| --- | --- | --- |
| The 14 holders of the model send 1.3 GB each | At least 11 s, and 15 s at the measured rate. Close-to-model is about 16 s. | Relaying: about 4 s |
| Each aggregator receives every update, 18 GB | At least 156 s, and 190 s at the measured rate. That fits a 600 s round, but updates that arrive together add all of it to close-to-model. | A faster link, or splitting stripes among machines |
| Each validator checks every vote | About 125 ms of CPU for a block, from 17 ms at 40 (journal 11) | Votes through the leader |
| A client keeps connections to 512 of 1,200 nodes | Most shards wait for a handshake | A higher limit |

The data on each storage node does not grow, because every member brings four.
