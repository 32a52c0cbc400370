# 2363. An aggregator's memory and disk with large updates

## Problem

An aggregator must stay under 1 GB in a round of 4 members with 2 GB each. Only the inputs' slices had a limit, of 2.5 GB. The parent, the sums and all of model 0 were in memory.

## Changes

| What | Now |
| --- | --- |
| The parent and the sums | They share the inputs' limit and encrypted file. A changed sum is written in place. Its nonce stays in memory, so the file cannot return an earlier version. |
| That limit | 64 MB for each trainer, from 256 MB to the earlier 2.5 GB. One limit of 256 MB would make five plaintext aggregators of 40 x 60 MB write 1.2 GB each. |
| Model 0 | It is read in slices. A proposed one is first copied to a private file, because its member can replace the upload after the check. |
| Workers | A round gives slices to one for each 64 MB of its limit. Those of a long read share its four windows. |
| Computed slices; a holder's request for them | A quarter of the limit in memory; 2 MiB instead of 8 |

`python -m benchmarks.large_round` reports the peak proportional set size of an aggregator with 8 workers. These runs had 3 shared cores.

| 4 members | 60 MB | 400 MB | 400 MB, with only the first three changes |
| --- | --- | --- | --- |
| Masked, rounds 1 and 2 | 675, 689 MB | 802, 867 MB | 1,633, 1,754 MB |
| Its CPU seconds | 3.0, 2.2 | 17.1, 13.0 | 13.9, 15.5 |
| Plaintext, round 1 | 680 MB, 1.6 s | 796 MB, 11.6 s | |

**2 GB was not run here,** because it needs an estimated 120 GB of disk on one machine. Slices have their largest size from 170 MB on, and every limit was reached at 400 MB, so I expect the same memory.

## The large consortium's first burst

100 updates of 672 MB were saved after 100 s, and the last aggregator had read them 96 s later.

- **The disks were full.** Each aggregator reads 5.0 GB and writes half, and 1.7 GB more for each partition that it takes over. Those disks had 8 GiB, and also held the shards and a home.
  23 aggregators failed to write, and repeated their reads until there was room.
- **Without that, reads ended 13 to 17 s after the last certificate.** They had a backlog from the first update on, at 50 to 75 MB/s. Only three updates fit the 128 MB of unfinished reads, so each slow transfer delays the next ones.
  One window for each worker, and the late hedges of [2360](2360-fewer-reads-in-a-burst.md), made that worse. Neither applies to reads of that size now. This was not measured again.

| Option for the disk | Why not |
| --- | --- |
| Drop a summed slice, and read it again when needed | It is needed for every excluded or revoked input, of which that round had 23, and for peers ([541](541-aggregators-serve-what-they-have-read.md)). A sender picks its holders, so five liars could withhold it and fail any round. |
| More memory | 2.5 GB is a documented limit ([880](880-second-reading-against-release-0-2.md)). |

So the manual states the disk that an aggregator needs. A slow trainer's update also becomes readable only at the end of its upload ([2342](2342-nodes-add-the-parity.md)).
