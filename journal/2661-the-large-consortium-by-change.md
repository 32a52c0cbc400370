# 2661. The large consortium, by change

## The questions

One machine cannot carry 100 trainers' links, so these need separate machines. The method is that of [2221](2221-masked-rounds-on-separate-machines.md).

1. With inspectors' worker machines, reads during the upload and an 8-bit delta, how long is the burst, and what is its longest step now?
2. What do failed servers, and connections that are reset every 20 s, add?
3. On the main job, what have the same changes gained, beside 0.3 and `all_reduce`?

## The large consortium

Each run had its own 110 jumbo machines. Each inspector had two worker machines, so 24 cores. Every model was checked, and every update was saved on time. A first round excludes 23 large updates by design.

| Commit | What it adds | Burst, in seconds |
| --- | --- | --- |
| 00cbde6f, from 2221 | | 234 in its first round, then 216 |
| 9c787715 | Worker machines, CBC masks, reads during the upload, fewer standbys, the gateways' own forwarders, 8 delta bits | 152, then 149 |
| ffb8fec8 | Slow machines resign, earlier takeovers, an earlier first byte | **123.5, then 115.8 and 123.0** |
| The same, with 8 nodes, a validator and an aggregator killed after 30 s | | **126.9** |
| The same, with every connection of the trainers reset each 20 s (32,405 in all) | | **120.7** |

The goals are 120 s, and 180 with faults. Leaders rotate, so the killed validator led every 40th view. The rows also differ in their machines: the last set needed 30% less CPU time for the same inspections.
So the second step is not the code's gain alone. By phase, the first step removed the 117 s wait for approvals (workers), 107 GB of the aggregators' 317 (standbys and reads), and 16 s of the download (8 bits).

| Seconds at 50%, 90% and the last | 9c787715, 149 s | ffb8fec8, 115.8 s | ffb8fec8, 123.0 s |
| --- | --- | --- | --- |
| Saved | 73, 85, 111 | 72, 83, 90 | 74, 82, 91 |
| Aggregators have read | 110, 111, 131 | 86, 93, 99 | 87, 101, 104 |
| Attested; certified | 134; 135 | 101; 102 | 106; 108 |
| Members hold the model | 147, 148, 149 | 114, 115, 116 | 120, 120, 123 |
| Servers' hosts: transferring, computing, waiting | 85, 5, 10% | 95, 3, 2% | 94, 3, 3% |
| Why the last were last | Three machines at half speed | Trainers on 100 Mbit/s; then, probably, standbys with a third more to read | The same |

**The servers' links now stand in the way.** They were full for 95% of the time, at a mean of 1,010 Mbit/s. A slow trainer alone needs 54 s up and 13 s down. The nodes sent 349 GB, which is 70 s of every link, and
the members' clients, models and relays about 12 s more. With the download, that gives a limit of about 95 s. The auditor's reads are 25 GB of it. 90 s needs narrower words or fewer readers. The reset sockets lose their counters, so that round has no count of resent bytes.

## The main job, at 4e1566ee

| Stock hosts; seconds, each round, in this order | Burst | Close-to-model | Last-submit-to-model |
| --- | --- | --- | --- |
| The defaults | 13.6, 11.8, 14.0, 12.3 | 1.40, 1.81, 1.70, 1.55 | 5.2, 3.9, 6.0, 3.8 |
| 12 validators paused | | **5.04** | 11.3 |
| An inspector killed; 7 members' servers killed | | 1.22; 2.03 | 4.6; 4.8 |
| `all_reduce` in buckets of 1 MB | 10.1, 10.1, 8.5 | | |
| The defaults without resignations | 12.0, 13.8, 13.2, 13.4 | | |
| The defaults again | 12.1, 11.8, 11.7, 14.1 | | |
| Release 0.3 | 30.0, 27.0, 25.3 | 10.0, 12.5, 11.9 | 15.4, 17.2, 13.4 |

A burst takes 12.2 s, or 1.21 times `all_reduce`. Against 2221's 1.54, much of that is a slower `all_reduce`, whose first round here took 8.1 s. Resignations gain 1.1 s in the median, which is within the spread.
**With validators paused, the round missed its goal of 2 s more.** The last commits took about 3 s longer, and a few aggregators read until 1.5 s after the close. I have not found the cause. In 2221 that fault cost 0.3 s.

| Seconds at 50%, 90% and the last | Stock burst of 12.3 s | Stock, arrivals over 30 s | Jumbo burst of 6.0 s |
| --- | --- | --- | --- |
| The links' limit | 2.3 | 0.12 after the last `saved` | 2.3 |
| Saved | 5.3, 8.4, 9.9 | 17.8, 27.8, 30.1 | 3.2, 3.7, 3.9 |
| Aggregators have read | 10.1, 10.8, 11.0 | 30.1, 30.3, 30.4 | 3.7, 4.5, 4.8 |
| Attested | 11.6, 12.1, 12.1 | 31.0, 31.1, 31.1 | 5.4, 5.4, 5.4 |
| Members hold the model | 12.2, 12.2, 12.3 | 31.4, 31.5, 31.8 | 5.8, 5.8, 6.0 |
| Hosts: transferring, computing, waiting | 73, 9, 18% | 50, 9, 41% | 70, 13, 17% |

A stock burst still waits 4.6 s from the median upload to the last, and its aggregators receive 10.1 GB where 7.2 suffice. On jumbo hosts, bursts took 5.95, 6.20 and 5.66 s beside `all_reduce`'s 8.4, 8.3 and 8.3, so 0.71 times against
a goal of 0.5. Close-to-model, with arrivals over 20 s, was 0.94, 0.97, 0.66 and 0.74 s. On the machines with three slow hosts, 9c787715 had 7.8 and 1.09 s.

## One machine, at b183dbce

These are three alternating runs, by the method of [2471](2471-one-machine-against-release-0-3.md). The host withheld over 1,000 core seconds from each commit's first run.

| | Bursts, in seconds | Median | Fastest | CPU seconds of the fastest |
| --- | --- | --- | --- | --- |
| Release 0.3 | 15.4, 16.6; 6.2, 6.0; 5.8, 35.8 | 10.8 | 5.8 | 170 |
| Masked | 26.6, 49.6; 17.8, 28.7; 40.0, 14.1 | 27.6 | 14.1 | 385 |
| Plaintext | 46.7, 19.6; 17.8, 6.6; 21.8, 22.5 | 20.7 | 6.6 | 164 |

Both goals are missed: 2.6 and 1.9 times 0.3's median. Most bursts stalled, now also one of 0.3, probably on the shared disk. Even the fastest are 2.4 and 1.1 times 0.3's.
An idle consortium used 0.50 to 0.61 cores, and a burst of tiny updates 35 to 38 CPU seconds. Release 0.3 had 0.65 and 49 in 2471, on another machine.
