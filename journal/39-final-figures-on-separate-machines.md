# Rounds and repair on separate machines, after journals 32 and 36 to 38

The method is that of journal 36: shared virtual machines with 2 cores (8 with an aggregator), 1 Gbit/s links, six regions
20 to 80 ms apart, traffic through tunnels and 60,000-byte packets. Speeds vary between runs. Three consortia of 20, 30 and
40 members ran at the same time on 90 machines, none shared. All 97 models matched a float64 computation, read after
at least three losses of a region.

## Rounds

`benchmarks/distributed/rounds.py run` at 158172f, with the defaults. The first round opens the connections.

| 40 members, arrivals over 30 s | First round | The next six | Target |
| --- | --- | --- | --- |
| Close-to-model, s | 3.07 | 2.54, 2.37, 2.35, 3.23, 2.37, 2.07 | 4.15: met |
| Median time to saved, s | 1.17 | 1.07, 1.13, 1.12, 1.08, 1.12, 1.15 | 1.26: met |
| Maximum time to saved, s | 2.07 | 2.62 of 240 | |

The targets come from journal 80's measurement of the link, which was not repeated. Close-to-model is 8.8 times shorter
than a central server's 20.8 s at the median, and 6.4 times in the worst round. A burst round took 25.2 s.

Updates that arrive together at the end still queue on an aggregator's link, 0.5 s each. One of nine rounds at 30 members
(arrivals over 22 s) took 4.95 s, of which the model's read was 1.19 s. At 20 members the aggregators' hosts cannot be
avoided, and the median time to saved was 1.26 to 1.59 s.

On one machine nothing changed: `fedvault bench --arrivals burst --rounds 4` gave 3.31, 3.31, 2.96 and 2.73 s before
(d1344a5), and 4.12, 2.93, 3.37 and 2.76 s after (e9eb34a). That is one run each, and loopback uses none of the new paths.

## Repair rate

`benchmarks/distributed/region_loss.py`, as in journal 82, with 270 to 533 degraded blobs. Steady MB/s read, and in
parentheses for each surviving link. **No blob was relocated twice** in 27 runs; it was up to 27%.

| Nodes per link | Loss | 20 members | 30 members | 40 members |
| --- | --- | --- | --- | --- |
| 4 (158172f) | First | 1,350 (79) | 1,593 (64) | 2,461 (72) |
| | Third | 853 (53) | 1,504 (60) | 1,721 (52) |
| 1 (035fd9b) | First | 976 (57) | 1,348 (54) | 1,896 (56) |
| | Second, third, sixth | 878, 835, 951 | 1,197, 1,109, 1,245 | 1,582, 1,478, 1,584 |

Whole repairs took 15 to 39 s, of which the first fifth took 6 to 10 s. Only a first loss resembles a real one: after it,
the region that was lost before is empty, so its links neither serve nor repair.

Rebuilding 8.8 TB reads 73 TB. With 152 nodes on 1 Gbit/s each, 54 to 57 MB/s projects to **2.3 to 2.5 hours**, and the
slowest later loss to 3.0. **The goal of 2 hours is missed.** If a member's four nodes share one link, it is 7 to 8 hours.

One node does not fill its link, as the rows with four show. Two attempts, one run each, at one node per link:

| Change in `read_window.py` | 20 members | 30 members | 40 members | Projection, hours |
| --- | --- | --- | --- | --- |
| None (the sixth loss) | 951 | 1,245 | 1,584 | 2.4 to 2.8 |
| `TARGET_SECONDS` 0.5, not 0.15 | 1,009 | 1,368 | 1,705 | 2.2 to 2.6 |
| Also 4 concurrent readers, not 2 | 1,168 | 1,594 | 2,020 | 1.9 to 2.2 |

The last is 23 to 28% faster and about at the goal. It did not land: a storage node reached 301 MB, against 214 MB with
the defaults and a limit of 250 MB, and its effect on rounds was not measured.

## Rounds during a repair

At 158172f, a region was wiped while rounds followed each other with 6 s between them. Every round had every member.

| Members | Close-to-model during, s | Healthy: median, worst | Worst time to saved during, s | Healthy |
| --- | --- | --- | --- | --- |
| 20 | 2.69, 2.24, 2.09, 2.37, 2.30 | 2.20, 3.02 | 3.02 | 3.12 |
| 30 | 2.57, 2.21, 2.52, 2.17 | 2.50, 4.95 | 2.71 | 3.12 |
| 40 | 2.53, 2.76, 3.10 | 2.37, 3.23 | 3.02 | 2.62 |

The medians of close-to-model are 1.05, 0.95 and 1.16 times healthy, and the worst times to saved 0.97, 0.87 and 1.15
times, so the goal of 1.25 is met. It was 1.6. The price is that repair ran at only 182 to 247 MB/s while updates arrived,
so the projection grows by nearly the share of each 600 s in which they do.

Two of these runs reported 3 and 9 degraded blobs at their end. The benchmark counts the region's shards 3 s before it wipes
them, and uploads added more meanwhile. Its last step, which waits until no blob is degraded, ended in both.
