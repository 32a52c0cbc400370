# 2561. Reads from the sources that are ready

## What the logs show

These are the stock and jumbo runs of [2381](2381-the-certificate-still-follows-the-shards.md). Times are seconds after the first aggregator had the seeds.

| Step | Typical | The two or three slowest machines |
| --- | --- | --- |
| Has computed its slices | 0.11 to 0.17 | 0.3 to 0.67 |
| Rate of its link in the download | Peaks of 300 to 650 Mbit/s | 180 to 400 Mbit/s, and far less until it has computed |

Holders read from the nearest machine, also a slow one, so most of them still waited at 0.45 to 0.65. Members began at 0.15 to 0.2, once two thirds of all aggregators were ready, and then avoided the whole last third, except their own aggregator.
In each of the three 8-bit rounds that I traced, the last member was on one of the slowest machines.

## Options

The fluid model of `tests/simulation/links`, with 8 bits. *Stragglers* has the compute times above, and three links of 250 Mbit/s. *Even* has none. Mean seconds of 24 rounds, or of 12 with an asterisk:

| | Stragglers: median member; last member; last holder | Even |
| --- | --- | --- |
| Before | 0.72; 1.23; 0.85 | 0.66; 0.91; 0.55 |
| Each read starts when its own source is ready, and the others are lagging 0.05 s after two thirds | 0.74; 1.18; 0.91 | 0.63; 0.78; 0.53 |
| **Also: a holder's read waits at its source, and is hedged once that is lagging** | 0.74; 1.24; 0.84 | 0.63; 0.77; 0.51 |
| That without the 0.05 s* | 0.73; 1.19; 0.82 | 0.68; 0.94; 0.58 |
| Holders wait for a probe like members, without the 0.05 s* | 0.74; 1.20; 0.93 | 0.71; 0.97; 0.84 |
| Never read from a lagging machine, without the 0.05 s* | 0.80; 1.22; 0.80 | 0.79; 1.03; 0.60 |
| Four times the connections* | 0.69; 1.02; 0.83 | 0.54; 0.65; 0.51 |

The chosen rule gains 0.14 s without stragglers and **nothing with them**, for 1 to 2% more bytes. I had expected the opposite. But a straggler's own link bounds the last member: 15 MB, and 6 more if it is a holder.
The holders' hedge is within the model's noise. I kept it because the logs show that wait in most holders. Neither change was timed alone on separate machines.
More connections were not adopted: the model promised the same in [2111](2111-the-end-of-a-masked-round.md), and real TCP gained nothing.

## From the last `saved` to the attestation

| Step | Messages | Measured |
| --- | --- | --- |
| Close | | About 0.05 s before `saved` returns |
| Decision | Reports, the first committee's signatures, one commit | 0.15 to 0.4 s, more if a read is late |
| Seeds | The request waits at the inspectors: one record fetch and one reply | 0.03 s |
| Compute | | 0.1 s |
| Attestation | The third of four machines' rows, then the first committee's signatures | 0.15 to 0.45 s after the median machine |

Only the decision's commit is left to remove, and the seeds must wait for it. No mask of the sum is known before that, so none can be expanded early.
One waste was removed: a machine verified the released seeds for each of its four partitions, 2.5 ms each in the logs and quadratic in the inputs, before any slice reached a worker.
The rest is the stragglers. They got the seeds 0.2 to 0.3 s late, and then computed partitions that three others had attested.
