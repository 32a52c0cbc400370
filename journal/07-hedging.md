# When to duplicate a slow transfer

## Problem
One policy must fit a 4 KB shard on loopback, 6 MB behind a saturated disk, and 60 MB on a shared 100 Mbit/s link. A
fixed timeout is wrong for two of the three, and a duplicate sent into an overload makes it worse.

## Policies
1. **Relative to the group.** The 10 reads or 14 uploads of a blob are equal, and at most 4 holders are bad. So once half
   are done, the rest are late at twice that time plus a slack.
2. **Before half are done, a fixed 5 s.** On a slow link with many reads in progress, that would add the four parity
   reads to every read, 40% more traffic. It is now 5 s plus the time at 2 MB/s. Changed by argument.
3. **The last one or two are late sooner**: a fifth of the elapsed time plus the slack, after all the others.

## Why 3 was needed
`benchmarks/slow_requests.py` on machine A (entry 04), one burst each, with policies 1 and 2:

| Fault at 0.8 s | Round, s |
| --- | --- |
| None | 2.16 |
| Leader killed, paused | 2.29, 3.44 |
| Holder killed, paused | 3.34, **5.37** |
| Active aggregator killed, paused | 2.78, 4.01 |
| 13 validators down | 2.40 |
| 16 storage nodes running 5% of the time | 3.33 |

I had assumed that half of a client's receipts arrive about halfway through the burst. They all arrive at its end, at
1.7 s (entry 06), so "twice the faster half" waited until 3.9 s. The same node was also to hold a shard of the model,
which cost another 0.55 s. On machine B the same fault had added under 1 s, because its disk is faster than its CPUs, and I
nearly left it at that. `docs/performance.md` has the figures with policy 3.
