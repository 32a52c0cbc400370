# Figures on stock hosts, and with 1,000 trainers

40 members on separate shared virtual machines with 4 cores, or 8 for the five aggregators; 60 MB, realistic traffic, six regions 20 to 90 ms apart, and 1 Gbit/s with
0.01% loss. Every model was checked. Times are seconds. Four sets of machines were used, and the runs of a set followed each other: **no pair was alternated three times.**

## The machines are the limit at this packet size

Traffic goes through tunnels. An aggregator's tunnel process used 98% of a core in a burst, and 0.1 to 0.4% of the segments were retransmitted. Plain TCP on the last stock set:

| Pattern | One connection for each pair | Four |
| --- | --- | --- |
| Every member reads 60 MB from all others | 3.03, 2.65 | 3.32, 3.24 |
| Each aggregator reads its part of one update | 5.84, 4.11 | 1.00, 0.97 |
| Each aggregator reads its part of all updates | 30.5 | 40.4, on the first set |
| One upload | 2.42, 3.90 | 1.13, 1.35 |

So close-to-model has a floor of about 3.6 s here without a backlog, and five aggregators need about as long for their reads as the updates take to arrive.

## Five aggregators, stock

Round N has the same arrivals in every run. The first round follows a start.

| Set | Code | Close-to-model in rounds 1, 2, ... | Saved: median; longest | Burst |
| --- | --- | --- | --- | --- |
| 1 | a7705a33: data connections and the new limit | -, 10.99, 14.67 | 2.0; 21.0 | 43.7 |
| 1 | 90f8110e: fewer wakeups | 7.67 | 2.1; 7.0 | 33.8, first |
| 2 | 3275135b: standbys wait, larger pieces | -, 6.60, 11.53 | 1.8; 10.9 | 28.4, first |
| 2 | 82e6221c, with 0.1% loss | -, 4.85 | 1.9; 9.8 | 28.6, first |
| 4 | 148ef72f | -, -, 15.21, 15.68, 6.41, 9.55 | 1.8; 13.2 | 36.4, first; 31.0 |
| 4 | 148ef72f | 5.28, 4.21, 11.50, 12.04, 8.46 | 1.7; 16.0 | |
| 4 | **Release 0.2** | 11.96; and 17.94, 20.73, 23.02, 22.48 | 2.9; 9.3 | |
| 4 | 148ef72f, a minimum of 48 MB for the own class | 3.29, 4.02, 7.82, 12.48 | 1.8; 11.7 | |
| 4 | 36bfc0d0: the limit of unfinished reads holds | 8.81, 10.08, 12.12, 9.07 | 1.8; 9.9 | |
| 4 | 36bfc0d0, standbys never read in pauses | 5.11, 12.05, 10.85, 19.77 | 1.8; 16.2 | |

The median of the 11 later rounds with unchanged code is 10.1, against 22.5 for 0.2. That is half, not the 42 to 54 s to 2.5 s that we aimed at: 0.2 is faster on these
machines than on those of its review, and we are far from the floor. Equal code differed by a factor of two, so neither variant is a result, and neither was adopted.

- **The reads end late.** In those rounds the last read ended 0 to 11 s after the last `saved`. From the attestation to the last member took 3.4 to 4.7 s.
- **An aggregator reads 2.0 GB where 1.44 are needed,** also when standbys do not read in pauses. So duplicates and takeovers are the excess. I have not separated them.
- **The longest time to saved is worse than in 0.2.** Where I looked, it was that of an aggregator's member. In a trace, that host's upload started all 14 shards at
  once, and for ten seconds the upload moved 4 to 22 MB/s and a worker's reads 0 to 9. **The limit is only adjusted while transfers wait for it,** so once it
  exceeds a whole update it never shrinks. Fix that first.
- **A read of 0.9 MB takes about 1.1 s even on an idle link.** Earlier losses may leave the kept connections with small thresholds. [600](600-data-connections.md) tried
  replacing them only on the test network.

## Other cases

| Case | Code | Result | Beside it |
| --- | --- | --- | --- |
| Stock, all aggregating: burst | 148ef72f | 13.5 first; 13.1, 13.8, 13.4 | 0.2: 21.3 first; 19.8. `all_reduce`: 8.5, 8.7, 10.9 |
| The same: close-to-model | 148ef72f | 3.37, 3.53 | |
| Stock, undeclared links, one round: an aggregator with 50 Mbit/s | 82e6221c | Saved 14.7, model 14.2 | Goals 19.5, 14.5 |
| Two members with 100 Mbit/s in that round | | Saved 14.5, 15.6; model 7.1, 7.3 | Goals 10.8, 8.3 |
| Six with 200 Mbit/s | | Saved 5.0 to 6.9; model 4.8 to 5.2 | Goals 6.4, 5.1 |
| Jumbo: close-to-model; saved; burst | 6cd65382 | 1.73, 3.92; 1.7; 15.2 | **Slower than** [222](222-figures-after-the-workers.md). It predates the rule for segment sizes of [680](680-limit-by-queueing-delay.md) |

The direct exchange had printed nothing when I released the machines. Tuned hosts, faults at the close, ten idle minutes and PCCL were not run.

## More trainers

Jumbo, a47c45b4 with 1.3 million byte-seconds for a data connection, which is about what the rule for segment sizes now gives. 40 members run servers and aggregate. The other
trainers shared 24 machines with 8 cores and no cap on their links. With 1,000, the round's class had a minimum of 16 MB instead of 6, which was not compared or kept.

| Trainers | Round | Duration | Close-to-model | Saved: median; longest |
| --- | --- | --- | --- | --- |
| 300 | Bursts | 42.6 first; 34.0 | | 8.3; 13.2 |
| 1,000 | First burst | 149.2 | | 34.1; 54.9 |
| 1,000 | Arrivals over 180 s | 204.4 | 29.2 | 1.5; 3.8 |
| 1,000 | Burst, one member's servers killed after 20 s | 194.6 | | 77.9; 115.0 |

- In the bursts, the servers' links were full of uploads. Nodes then got no quorum for their read barrier, and aggregators logged 1,065 and 738 failed reads.
- The last burst sent twice the needed bytes ([681](681-hedging-by-progress.md)).
- Of the 29.2 s, 6 were the last reads and 23 the model's distribution, where the links need 13.
- An aggregator's peak was 6.2 GB. The validators used 1,190 to 1,790 CPU seconds a round.

## One machine

32 cores, loopback, plain traffic, three alternating runs. The first pair had a busy host.

| | Release 0.2 | 8b5743f2 | MinIO, after each run of ours |
| --- | --- | --- | --- |
| Burst | 7.43, 6.35, 6.83 | 6.89, 5.28, 4.63 | 3.31, 2.89, 3.24 |
| Its CPU seconds | 161, 133, 134 | 178, 149, 127 | 39, 33, 37 |
| Close-to-model, arrivals over 5 s | 3.67, 1.65, 1.46 | 1.18, 0.81, 0.84 | 1.38, 1.20, 1.34 |
| Burst, all aggregating | 11.93, 10.18, 8.05 | 7.96, 5.79, 6.43 | |
| Its CPU seconds | 366, 318, 249 | 223, 173, 193 | |

**With five aggregators, the CPU time did not fall.** The round is shorter because the workers use more cores. With 40 members on the `stock` test network, close-to-model was
3.8 to 4.2 s at 3a754b95 and fb2e2bcc, with the machine's CPUs as the limit.

## Repair and audits during a round

16 members on the `stock` test network, unscaled, bursts, 148ef72f. Repair lengthened a round 1.24 and 1.15 times, and moved 10 and 6 of about 110 pending blobs meanwhile; 20 audit reads
a second lengthened it 1.10 and 1.04 times. The goal is 1.15. My timeout of 130 s was too short for a third run, and for all three of the commit before
[651](651-one-bucket-for-background-work.md), so there is no comparison. Repair outside rounds is not timed on stock hosts.
