# Repair's rate and memory

The machine of journal/32. The goals are 70% of the disk's roofline, twice Tahoe-LAFS's speed, and 250 MB for a storage node.

## Against Tahoe-LAFS: met

`python -m benchmarks.repair loss`. Rows that share a letter ran on one cluster, with the settings changed at run time.

| | Seconds | Storage CPU s |
| --- | --- | --- |
| A. Old settings | 2.73, 2.27 | 14.5-16.0 |
| A. Windows that follow latency, no 0.25 s wait after a declaration, no hashing on the source | 2.59, 2.49, 2.39 | 13.4-13.8 |
| A. The same with fixed 2 MiB windows | 2.18, 2.28 | 12.1-12.3 |
| A. Three jobs instead of two | 2.13, 1.93 | 12.8 |
| B. Three jobs, of which two read, and a separate pool | 1.76, 1.88, 1.99 | 11.4-12.6 |
| B. Commits at a 0.05 s tick instead of 0.25: not kept | 1.92, 1.95 | 12.0-12.4 |
| B. Four jobs, three readers, 1 MiB: not kept | 1.92, 1.98 | 12.8-13.3 |
| **9effe56** | **1.73, 1.95, 1.87, 1.73** | 11.6-12.3 |
| Tahoe-LAFS, alternating with the row above | 4.28, 4.37 | 83-85 |

The medians differ by 2.4x. The fixed delays were the wrong guess. The trace showed all repairers reading and then all writing, with 7
cores busy; a third job overlaps one blob's upload with the next one's reads.

## The roofline: missed

8 nodes lost, with 200 to 400 degraded blobs. Rows that share a letter ran on one cluster.

| | Of the roofline | Storage CPU ms for each blob |
| --- | --- | --- |
| C. Old settings | 67% | 390 |
| C. Two readers, from 256 KiB | 70% | 380 |
| D. The same with a separate pool; the cluster's first repair | 53% | 520 |
| D. Huge pages for the sources' reads | 66% | 420 |
| D. One reader from 512 KiB, with pooled 4 KiB pages | 65% | 360 |
| D. One reader and huge pages: kept | 61% | 370 |
| D. The same with a target of 0.3 s | 64% | 370 |
| The kept settings on three other clusters | 68, 62, 64% | 350, 500, 440 |
| E. The kept settings at ef3cae0, with 14 rounds stored | 59, 60% | 490, 400 |
| E. Fixed 2 MiB windows | 64% | 370 |
| A whole region | 62% | 430 |

Nothing moved it clearly; small windows may cost 5 points, which is the price of yielding sooner.
While all repairers work, the disk reads about 2.5 to 3.3 GB/s and writes 0.3 to 0.7, against 4.3 to
4.6 for whole files, and about 21 of 32 cores are busy. About 1 s of each 5 to 10 s run is the declarations and the last commit, which
the roofline leaves out. Each node has only 1 to 3 blobs, so these runs have no long steady state.

## Memory: met at 160 nodes

The largest storage node of a whole `storm` run reached 211 MB (293 before). In `loss`, where 10 nodes do all the work, it reached 204 to
255 MB. Before `BufferPool` collected reference cycles, it had grown to 330-600 MB there from the third repair on. Repair reads now
have their own pool, which is emptied after 3 to 6 s without traffic, and the main pool keeps 64 MiB instead of 96.
