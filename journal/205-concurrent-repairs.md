# Concurrent repairs

## Problem

The goal is to rebuild 8.8 TB in 1.5 hours, with 400 MB for a node. [39](39-final-figures-on-separate-machines.md) projected 2.3 to 2.5 hours.
The repair reads 73 TB, of which a tenth is on the repairer's own disk, and uploads 8.8 TB. So 152 links of 1 Gbit/s need 1.09 hours before any
header, and the goal needs 89 MB/s of reads for each link.

## Loopback does not decide it

`python -m benchmarks.repair storm --history-rounds 2 --repeats 0`, two alternating runs on 32 cores:

| | The worst 8 nodes, s | A region, s | Largest node, MB |
| --- | --- | --- | --- |
| aa20d69 | 2.44, 2.22 | 4.49, 4.20 | 173, 178 |
| 6fd9fa1 | 2.59, 2.73 | 4.42, 4.23 | 176, 173 |

A node repairs about one blob there, and declaring a region's nodes takes 3 s.

## On the test network

20 members with one node each, on unscaled `equal` links. Each run starts from the same copy of the data and loses 3 nodes, which degrades 231 blobs
(`python -m benchmarks.x_repair 20 1 1 18 3,6 6,6 6,24 3,24 8,6 3,6 6,6` at commit 98e7db9). The steady rate covers the middle 60% of the blobs, as in
[82](82-repair-on-separate-machines.md).

| Concurrent blobs | `MIN_TRANSFER_COUNT` | Steady MB/s for each link | Projection, hours | Whole repair, s | Largest node, MB |
| --- | --- | --- | --- | --- | --- |
| 3 | 6 | 94, 82 | 1.42, 1.63 | 19.7, 20.4 | 229, 223 |
| 3 | 24 | 83 | 1.61 | 20.6 | 267 |
| 6 | 6 | 98, 104 | 1.36, 1.28 | 18.6, 18.8 | 296, 274 |
| 6 | 24 | 102 | 1.31 | 18.1 | 415 |
| 8 | 6 | 107 | 1.25 | 18.4 | 318 |

Three blobs are at the edge of the goal. I expected the scheduler's window to limit them, but a larger one only costs memory. With six (commit a386829), reads and
uploads fill about 90% of a link, so eight can gain little.

## Limits of the projection

- The steady part lasts 4 to 6 s, and relocations commit once a second.
- The last fifth of the blobs takes 8 to 10 s in every run, and I did not trace it. Each node has only about 14 blobs, so unequal queues are a candidate.
  The rates of the whole repairs would project to 3.0 to 3.4 hours.
- The nodes had just started, so their memory lacks the shard cache of up to 128 MiB.
- Rounds during six concurrent repairs were not timed.
