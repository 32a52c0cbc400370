# 2221. Masked rounds on separate machines, by change

## The questions

One machine cannot carry 40 members' links, so these need separate machines. The method is that of [2002](2002-where-a-masked-round-spends-its-time.md).

1. On jumbo hosts, where no masked round has run, how much of close-to-model do certifying before storing and an 8-bit delta remove?
2. On stock hosts, what do the changes to the submission, the aggregators and the round's end gain, beside 0.3 and `all_reduce`?
3. What does a failed leader, inspector or region cost, and what do members as inspectors cost?
4. Does the large consortium (100 trainers with 336 MB, 60 of them on 100 Mbit/s) finish a masked round at all, and what is its longest step?

## Stock hosts, by change

All rows are from one set of 44 machines, in this order, with arrivals over 20 s. No first round is included.

| Seconds, each round | Burst | Close-to-model | Last-submit-to-model | Aggregators' GB in a burst |
| --- | --- | --- | --- | --- |
| f0c11d16: early upload, standbys, even holders, one port, outlines | 13.7, 13.4, 12.2 | 2.17, 1.65, 1.74, 1.22 | 5.3, 6.4, 4.2, 5.3 | 8.3 |
| The same, with 7 members' servers killed; paused | | 2.43; 1.79 | 7.4; 9.0 | |
| `all_reduce` in buckets of 1 MB | 9.7, 9.5, 11.4 | | | |
| f0c11d16, certifying before storing (unsafe) | | 2.41, 1.77, 1.95, 1.83 | 11.0, 7.3, 7.4, 8.0 | |
| f0c11d16 with `delta_bits = 8` | | 1.49, 1.88, 1.57, 1.56 | 5.9, 5.2, 7.7, 7.0 | |
| 53ef4817 | 13.4, 16.5, 16.7, 14.9 | | | 9.2 |
| d7447a6b, before all of these changes | 17.5, 16.6, 17.1 | 2.49, 2.36, 2.22 | 8.8, 10.3, 7.7 | 10.9 |
| 53ef4817 without the hedging rule for slow links (b330f579) | 15.8, 14.4, 14.0, 13.5 | | | 9.2 |
| 53ef4817 without the standby for a lagging machine (1c94fbb5) | 15.2, 15.2, 14.4, 14.4 | | | 8.2 |
| 53ef4817 without preferring holders that have submitted (cca5695c) | 15.6, 12.8, 13.2, 13.2 | | | 9.3 |
| f0c11d16 again, 30 minutes after the first row | 14.3, 15.8, 14.6 | | | 8.4 |

I took 53ef4817's bursts for a regression, and removed its changes one at a time. The last row shows that the shared machines had become about 10% slower instead. So
differences below 1.5 s in a burst mean nothing here, and neither does the ratio of two rows that are far apart in time.

| Mean seconds of a submission, with spread arrivals | Masking before the first byte | Shards | Reservation | Commit |
| --- | --- | --- | --- | --- |
| d7447a6b | 1.20 | 2.07 | 0.09 | 0.47 |
| f0c11d16 | 0.40 | 1.87 | 0.00 | 0.46 |

## Jumbo hosts, before these changes

| d7447a6b; seconds, each round | Close-to-model | Burst |
| --- | --- | --- |
| As it is | 1.26, 1.66, 1.54, 1.53 | 9.6, 9.2 |
| Certifying before storing (unsafe) | 1.40, 1.10, 1.15, 1.51 | |
| That with an 8-bit delta | 1.08, 1.13, 1.29, 1.06 | |

[2381](2381-the-certificate-still-follows-the-shards.md) has the decision that followed.

## The large consortium's first masked bursts

e428b852 ran on 104 jumbo machines: 40 members with 4 cores, three inspectors with 8, and 60 trainers with 2 cores and 100 Mbit/s, each through two gateways of its region.
It is one round, the first of its run, with 168M values. The model was checked. I lost the hosts' samples, so there is no table of their activity.

| Seconds after the start | First | Median | Last |
| --- | --- | --- | --- |
| Saved | | 74 | 100 |
| Aggregators have read | 113 | 121 | **196** |
| Attested; certified | | 203; 208 | |
| Members hold the model | 208 | 229 | **236** |

The goal is 120 s, and the trainers' links need 81. Release 0.3 took 187 s in plaintext. Clients used 3,081 CPU seconds, nodes 3,328, aggregators 3,963, inspectors 2,497 and validators 295.
The data disks had 8 GiB, and 23 aggregators filled theirs with input slices, so their reads failed and were repeated. The last inspections waited 30 to 40 s for a core.

00cbde6f then ran on 104 other machines, with enough disk. Its first round took 234 s, and its second **216 s**. Both models were checked. The second round:

| Seconds after the start | 50% | 90% | Last |
| --- | --- | --- | --- |
| Saved | 108 | 152 | 180 |
| Aggregators have read | 172 | 175 | 181 |
| Attested; certified | 182; 185 | | 183; 186 |
| Members hold the model | 211 | 214 | 216 |

| Hosts | Transferring | Computing | Waiting |
| --- | --- | --- | --- |
| Members with servers, at a mean of 832 Mbit/s | 88% | 3% | 9%; disks 6% busy |
| Trainers | 23% over 100 Mbit/s, and 30% below that while they send or read | 5% | 36% for the round's end, 3% for inspectors |

**The last were last because of the inspectors.** The last trainer had stored its shards after 63 s, and waited 117 s for approvals. The inspectors used 3,921 CPU seconds, and the busiest 1,387 on its 8 cores.
Their queue makes every approval late, so clients ask the standby too: in the first run, the three expanded 246 updates where 200 suffice. These machines were also slower than the first ones.
Next come the servers' links: aggregators received 317 GB where three readers need 202, and nodes sent 456 GB. The 336 MB delta then takes a trainer 27 s.

So 120 s needs all of these: inspectors that expand pair masks before the round or use several machines, no standby for a mere queue, no fourth reader in a long burst, and an 8-bit delta or a download that overlaps.

## Where the time goes on stock hosts, at bf3cad4f

These are 44 other machines. The rows ran in this order, within 19 minutes, with arrivals over 30 s.

| Seconds, each round | Burst | Close-to-model | Last-submit-to-model |
| --- | --- | --- | --- |
| The defaults | 13.0, 13.5, 13.3 | 1.40, 1.97, 2.00, 2.53 | 5.2, 5.4, 4.1, 5.3 |
| 12 validators paused 3 s after the last submission began | | 2.32 | 4.5 |
| An inspector killed after 2 s | | 1.94 | 4.7 |
| 7 members' servers killed after 3 s | | 3.00 | 5.3 |
| `all_reduce` in buckets of 1 MB | 8.1, 8.8, 8.7 | | |
| Plaintext, all aggregate | 15.4, 14.5, 14.2 | | |
| Three members as inspectors, on their 4 cores | 16.0, 14.9, 15.5 | | |
| Release 0.3 | 26.2, 27.9, 24.9 | 11.4, 8.9, 11.0 | 15.6, 16.7, 13.5 |
| Goal | 10.0, which is 1.15 times `all_reduce` | 2.0, and 2 more with a fault | 4.5 |

A masked burst took 0.92 times a plaintext one, and 1.07 times with members as inspectors. It took 1.54 times `all_reduce`. The paused validators are spread over the
order of leaders, but I did not check that one of them led a view of that round's end.

| CPU seconds of a burst; peak MB of one process | Clients | Validators | Nodes | Aggregators | Inspectors |
| --- | --- | --- | --- | --- | --- |
| Masked | 89; 696 | 45; 68 | 102; 146 | 189; 516 | 77; 62 |
| Masked, members as inspectors | 93; 884 | 48; 68 | 96; 152 | 166; 361 | 88; 62 |
| Plaintext, all aggregate | 59; 451 | 42; 65 | 129; 153 | 199; 500 | |

Triples are the seconds after the first submission at which 50%, 90% and the last had finished.

| | Burst (the median round) | Arrivals over 30 s (the round of 1.97 s) |
| --- | --- | --- |
| Limit of the links | 2.4, for 294 MB | 0.24 after the last `saved`, for 30 MB |
| Plain TCP on such tunnels, in the design study | 10.6 to 12.4 | 1.2 to 1.7 after the last `saved` |
| Saved | 5.9, 8.1, 11.1 | 25.1, 30.2, 32.0 |
| Aggregators have read | 9.3, 10.7, 11.6 | 31.7, 31.9, 32.4 |
| Attested | 12.1, 12.2, 12.2 | 32.6, 32.6, 32.6 |
| Certified | 12.8, 12.8, 12.9 | 33.9, 33.9, 34.0 |
| Members hold the model | 12.8, 12.8, 13.3 | 33.9, 34.0, 34.0 |
| One submission in all such rounds: median; slowest 1% | 6.2; 11.1 | 2.9; 7.0 |
| Hosts: transferring, computing, waiting | 76, 8, 16%; disks 4% busy | 46, 6, 48%, of which 40 before their own submission |
| Why the last were last | Slower machines: the last to save used 86% of its CPUs, against a median of 50% | The last arrivals; then everyone waited for the certificate |

## What stands in the way

1. **A burst waits 3 s for the slowest tenth's uploads.** Those machines also serve shards and read as aggregators, and their tunnels take their cores. Preferring other holders gained
   nothing. Replacing a lagging aggregator moved the last read closer to the last `saved`, but raised the aggregators' bytes from 8.3 to 9.9 GB, where three readers need 7.2.
2. **The certificate follows the attestation by 0.6 to 1.3 s.** In two of the four spread rounds, every member waited for it. The experiment that certified first gained nothing on
   the earlier machines, where the last member's download ended later. These rounds suggest that it can gain up to 1 s where no machine is slow, so it deserves a second measurement.
3. **The last submission takes 2.1 to 3.8 s,** of which the 84 MB of shards take a median of 1.6.

No repair ran beside these rounds.

## Jumbo hosts, at bf3cad4f

| Seconds, each round, on 44 other machines | Measured | Goal |
| --- | --- | --- |
| Close-to-model | 1.87, 1.51, 1.27, 1.22 | 0.9 |
| Of which until the attestation; from there to the certificate | 0.49 to 0.72; 0.32 to 1.03 | |
| Last-submit-to-model | 4.9, 3.6, 3.1, 3.5 | |
| Burst | 7.7, 7.9, 8.5 | 4.4, which is half of `all_reduce` in one call: 8.6, 8.8, 8.9 |

In these bursts the median submission sent its shards in 1.8 s but was saved after 4.0 s, and the inspectors used 96 CPU seconds on 24 cores. So they probably set the pace here too.
