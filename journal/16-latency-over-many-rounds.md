# The rise in latency over 1,000 rounds is the host's

## Problem

In one soak the median round rose from 113 to 135 ms over 600 rounds, and then stayed (entry 79). I suspected a cache that
fills, garbage collection, SQLite's WAL, or the filesystem's journal beginning to wrap.

## What was ruled out

Two soaks ran side by side, one on the disk and one in memory. Both got *faster*: 170, 169, 168, 147 and 141 ms in steps of
140 rounds, and 153, 142, 129 and 130 ms in steps of 200. A third benchmark ran beside their first 90 s.

In the first, every call was timed. Mean CPU ms per call, in each 20 s:

| Call | | | | | | |
| --- | --- | --- | --- | --- | --- | --- |
| `handle_events` | 0.79 | 0.83 | 0.81 | 0.79 | 0.79 | 0.80 |
| Database commit | 0.51 | 0.53 | 0.50 | 0.51 | 0.49 | 0.49 |
| Vote log append | 0.33 | 0.37 | 0.33 | 0.34 | 0.32 | 0.34 |
| A storage node applies a batch | 0.80 | 0.83 | 0.81 | 0.79 | 0.78 | 0.78 |
| Record proof | 0.11 | 0.12 | 0.12 | 0.12 | 0.12 | 0.13 |

Garbage collections over 2 ms numbered 8 to 14 per 20 s in all validators, nodes and aggregators together. The filesystem has no journal.

## Cause

`top` showed 9% steal time. A small round is a chain of wake-ups of idle virtual cores, and each waits for the host. The
soak now reports steal time, and after each step alternates its rounds with those of a newly started cluster. 650 rounds,
with nothing else running on the machine:

| Rounds to | 130 | 260 | 390 | 520 | 650 |
| --- | --- | --- | --- | --- | --- |
| Median round, ms | 128 | 147 | 138 | 152 | 126 |
| Steal time in the step, s | not read | 6.9 | 2.6 | 10.8 | 0.8 |
| 16 alternating rounds: this cluster, ms | 145 | 148 | 141 | 147 | 145 |
| The new cluster, ms | 140 | 145 | 139 | 138 | 141 |
| Ratio | 1.03 | 1.02 | 1.01 | 1.07 | 1.03 |

The steps' latencies have the order of their steal times, and not of their age. The oldest step is the fastest, and the
ratio has no trend. The first soak did not record steal time, so its rise cannot be attributed directly, but three soaks
have not repeated it. The product is unchanged; the benchmark lacked a control.
