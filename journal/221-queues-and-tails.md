# Overflowing queues made the tail of every phase

## Problem

Close-to-model took 2.3 s against a goal of 1.5. [177](177-transfer-scheduler.md) had seen that 1% of the transfers take five times the median,
without finding the cause. A trace showed that these transfers end both phases: the aggregators' last read came 0.3 s after the others, and the last
member had the model 0.3 s after the median one.

The machines are 40 virtual machines with 4 cores and 1 Gbit/s caps, in six regions 20 to 90 ms apart, with 0.01% loss and 60,000-byte
packets through tunnels. Their CPUs differ by over 2x, and four of the five aggregators had slower ones. Members with adjacent names shared a region.

## Cause

I suspected BBR's `PROBE_RTT` after the pause between rounds. `TCP_INFO` on the relays refuted that: the slow connections were in loss
recovery, with up to 14 retransmissions each, and round trips 70 ms above their minimum. A distribution had 400
retransmissions, and 10 at half the rate. So our own transfers overflowed the links' queues.

## Experiments

After one round, the members repeated the model's download from the relays every 1.6 s, with the variants in turn. Each block is one run, with
the median of 5 or 6 repeats.

| 40 members read 60 MB | The last, s | The median member, s | Retransmissions |
| --- | --- | --- | --- |
| As before | 0.98 | 0.72 | |
| Requests paced at 1.25 or 1.1 times the measured rate | 0.94, 0.95 | 0.76, 0.79 | |
| Paced at 108 MB/s, without a window | 0.94 | 0.74 | |
| A queue time of 40 ms instead of 70 | 1.00 | 0.82 | |
| All slices requested at once | 1.51 | 0.96 | |
| As before | 0.90 | 0.68 | 405 |
| Relays in an order that mixes the regions | 0.79 | 0.62 | 159 |
| The same, paced; with earlier duplicates; with distant relays first | 0.82; 0.85; 0.78 | 0.64; 0.63; 0.63 | 68; 146; 200 |
| As before | 0.87 | 0.66 | 364 |
| Slices in the order of the golden ratio's multiples | 0.79 | 0.61 | 166 |
| **The same with a queue time of 50 ms** | 0.77 | 0.63 | 22 |

Pacing was my first fix, and gained nothing. The old order visited the relays by name, so all of one region's members asked one other region at
the same time, and the changing distance bunched their requests up. For the aggregators' case, five hosts read 180 MB each, 20 times:

| Queue time; interval of a rate sample | Mean, s | 99th percentile of a transfer, s | Duplicates | Measured MB/s, of 125 |
| --- | --- | --- | --- | --- |
| 70 ms; 0.25 s, as before | 1.64 | 0.55 | 60 | 146 |
| 50 ms; 0.25 s | 1.55 | 0.28 | 6 | 134 |
| 35 ms; 0.25 s | 1.56 | 0.21 | 4 | 136 |
| 20 ms; 0.25 s | 1.72 | 0.19 | 0 | 126 |
| 50 ms; 0.7 s | 1.54 | 0.20 | 0 | 126 |
| 70 ms; 0.7 s, paced | 1.58 | 0.20 | 1 | 126 |

The maximum of short samples overestimated the link by a sixth. The scheduler now uses 50 ms and 0.5 s, so that one download still gives a sample.
These values suit queues of about 70 ms; no other queue was tried.

**A smaller window grows slowly.** With all members aggregating, one member kept the rate of its first read, beside 39 others, and had the next two
models 0.5 and 0.6 s after the rest. So the window is doubled for 0.5 s after a pause, up to the initial 12 MB. In one round a late attestation
held an aggregator's table back for 0.3 s, so readers now ask a second one after 0.1 s.

## Whole rounds

Each entry is a new consortium on the same machines, with the same arrivals. The first row's runs came first, third and last.

| Change, added to the row above | Close-to-model in rounds 2, 3, 4, s |
| --- | --- |
| 46b4e6a | 2.13, 1.80, 3.13; 2.12, 1.91, 3.19; 1.98, 1.72, 2.83 |
| [Workers](220-worker-processes.md) (860ae5a) | 2.08, 1.74, 2.82 |
| The window and the order (29b34ac) | 1.66, 1.61, 2.47 |
| The doubled window, and the second table (45da2c6) | 1.85, 1.46, 2.34 |
| The two changes for uneven links (9f3a6b0, 3395e6f) | 1.78, 1.44, 2.51; 1.89, 1.51, 2.47 |

The last two rows change nothing measurable here. [222](222-figures-after-the-workers.md) has the final figures and what remains.

## Uneven links

Half the members had 100 to 500 Mbit/s, undeclared. A member reads from every relay in each round, but uploads to 14 nodes, and so knew few
slow hosts when it chose holders. Uploads now also avoid a host whose downloads took four times the typical time. That did not help the
certificate, which waited for a slow holder until about 1.6 s after the request. So the last three pulls are now late as soon as the last three reads are.
The cells are the worst member in rounds 2, 3, 4, as a multiple of 1.25 times its own transfer plus 1 s; one run each.

| | Saved, 1 Gbit/s | Saved, slower | Close-to-model, 1 Gbit/s | Close-to-model, slower |
| --- | --- | --- | --- | --- |
| 45da2c6 | 1.13, 1.43, 1.11 | 1.19, 1.17, 1.25 | 1.59, 1.32, 1.15 | 1.16, 1.02, 0.94 |
| Slow downloads count (9f3a6b0) | 0.87, 0.88, 1.10 | 1.09, 1.21, 1.06 | 1.26, 1.64, 1.08 | 1.04, 1.19, 0.88 |
| Also earlier replacement (3395e6f) | 0.95, 1.00, 0.98 | 1.05, 1.20, 1.24 | 1.20, 1.09, 1.01 | 1.01, 0.91, 0.87 |

## 300 trainers

The 40 machines ran the servers, and 260 more trainers shared 40 others with 6.5 Gbit/s each. That differs from
[210](210-headroom-on-separate-machines.md), where each had its own link, so the figures are not comparable. One round each:

| | First burst | From its decision | Close-to-model | From its decision |
| --- | --- | --- | --- | --- |
| Three reads of the model at a time (8bb1614) | 40.09 | 10.8 | 15.70 | 11.8 |
| Reads wait 1.8 s longer at a sender, and adjacent partitions share requests (b7d5c07) | 37.31 | 8.6 | 10.37 | 6.8 |

**A limit on the reads was not enough.** Readers queued at the slower senders, found those reads late, and duplicated 12,234 of 23,100 at
senders that were as busy. The gain of the limit by itself was not measured.

**Shared requests are not kept.** A request has 157 kB here, and I expected a third as many to relieve the slow machines. The decision came 20.5 s after
the close instead of 20.8, and 3.6 instead of 3.9, which is too little for 40 subtle lines. On a slow machine all four cores were 86% busy, with the
tunnels, and it read 60 MB/s. The coordinator's polls were 13% of its event loop, so they stay batched and are not made incremental.
The stall timeout still expires in these rounds.
