# One transfer scheduler

## Problem

0.1 had four hedging loops and two limiters, with constants for one link: 128 MB of reads in flight, 5 sends, 0.4 s. None could be simulated.

## Design (56f3253)

A job needs any k parts from a list of sources. The scheduler admits transfers in priority order while the bytes in flight are below the measured
rate times (the mean round trip + a queue time). It picks the source with the fewest transfers queued, times its measured slowness. A late transfer
stops counting, and another source is asked. Reads, uploads, slices of the model, holders' pulls and requests to validators are all such jobs.

## Tuning

40 separate machines with 4 cores, 1 Gbit/s, six regions and realistic traffic. Each row is one new consortium, with a trace of every transfer.
Rounds 2 to 4 have the same arrivals in every row. These are single runs, and equal code differed by up to 1 s. The storage nodes' pacing then
held back most of the auditor's one read a second, so that part of the traffic was lighter than intended.

| Change, added to the row above | Close-to-model in rounds 2, 3, 4, s | Burst, s (cold; warm) |
| --- | --- | --- |
| As first written, with the first fixes | 4.42, 4.09 | 23.2; 19.4 |
| The rate is the maximum of 256 samples, not 16; freed memory is kept (7a76bb6) | 3.29, 2.85 | 21.4 |
| Not kept: a queue time of 120 ms instead of 50, and aggregators' hosts relay less | 4.09, 2.63 | 20.8 |
| Two threads, 70 ms, aggregators' hosts relay less (4eb8ded; [179](179-aggregator-threads.md)) | 3.12, 3.09 | 19.0 |
| The same code, with another host for the aggregator whose CPU had half the speed | 1.95, 2.16 | 15.3 |
| Not kept: restart BBR's rate search for each reply (67bd799) | 2.99, 1.95 | 16.3 |
| The model's memory is mapped early; the last three transfers are hedged sooner (e92f107) | 1.84, 1.88, 3.08 | 15.5 |
| Four nearest holders first; the table in the announcement; fewer hedges on a busy link (e9c0935) | 2.15, 1.70, 2.69 | 15.2; 14.1 |

- **A window from the measured rate can collapse.** One aggregator settled at 40 to 55 MB/s with 9 transfers in flight: a lower rate gave a smaller
  window, and that a lower rate. With the longer memory it read 75 to 95 MB/s, its CPU's limit.
- **A larger window only adds queueing.** At 120 ms the median read took 0.17 to 0.26 s instead of 0.10 s, and about three times as many reads of
  certified updates were duplicated.
- **BBR's remembered rate was a wrong guess.** About 1% of transfers take 0.5 s where the median is 0.12 s. I blamed flows that keep a small share,
  and reset the algorithm before each reply. The 90th percentile of a slice went from 0.22 to 0.19 and 0.22 s. The cause is unknown; it may be the tunnels.
- **The most distant holders first** ([38](38-uploads-between-hosts.md)) leaves the aggregators nothing to read for the first half of an upload. With the
  last row's three changes, the last read ended 0.04 and 0.23 s sooner in two rounds, and 0.13 s later in one. The median time to saved rose by 0.05 s.

## What is left of close-to-model

| Step, in the 1.70 s round | Ends at, s |
| --- | --- |
| The last read | 0.29 |
| The decision has reached every member | 0.44 |
| The last partition is computed | 0.66 |
| The table has reached every member | 0.76 |
| The median member has every slice; the last | 1.43; 1.70 |

Arrivals that bunch up exceed the aggregators' links. In round 4 the last ten updates start within 1.7 s, and need 2.9 s of each link, so even a
reader without any latency would finish 0.53 s after the last `saved`. Ours finishes 0.85 s after that reader. By the trace, the links are full
about 0.35 s after the first of those calls and carry 117 MB/s instead of 123, and the last transfers add about 0.2 s. A holder serves a shard once it has
all of it, before its write to the disk. Serving a part of a shard could shorten only the first 0.35 s, so it is not built.

## Uneven links

Twenty members had 100 to 500 Mbit/s. The limit is 1.25 times the member's own transfer plus 1 s. Each cell is the worst member in rounds 2 and 3.

| Link, Mbit/s | Saved: limit | Undeclared | `link_mbit` | Close-to-model: limit | Undeclared | `link_mbit` |
| --- | --- | --- | --- | --- | --- | --- |
| 100 | 9.40 | 11.26, 13.83 | 10.37, 9.68 | 7.00 | 7.24, 6.59 | 6.23, 6.34 |
| 200 | 5.20 | 7.24, 6.07 | 6.20, 4.94 | 4.00 | 4.17, 3.97 | 3.49, 3.83 |
| 300 | 3.80 | 4.41, 3.17 | 3.68, 3.48 | 3.00 | 3.08, 3.22 | 2.48, 2.70 |
| 400 | 3.10 | 3.43, 2.81 | 2.51, 3.50 | 2.50 | 2.61, 2.78 | 2.56, 2.37 |
| 500 | 2.68 | 3.35, 2.60 | 2.64, 2.36 | 2.20 | 2.48, 2.79 | 1.97, 1.94 |
| 1,000 | 1.84 | 2.10, 3.12 | 1.90, 2.23 | 1.60 | 2.50, 2.78 | 1.53, 1.53 |

Without `link_mbit`, a fast member can have the model after 1.5 s and then waits for the certificate: the slowest holder needs 2.1 s for its shard,
because a slow link also carries its own member's download. Members learn to avoid slow relays (a quarter of the slices came from elsewhere), but
the aggregators upload too rarely to learn which holders are slow.
