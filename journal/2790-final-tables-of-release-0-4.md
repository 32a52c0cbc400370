# 2790. The final tables of release 0.4

## The questions

One machine cannot carry the members' links, so these need separate machines. The method is that of [2221](2221-masked-rounds-on-separate-machines.md).

1. Where does the time of the main job and of the large consortium go in the released code, and what stands in the way of the limit?
2. What does a failed leader, inspector or region add to close-to-model, in three rounds each?
3. How does the released code compare with release 0.3 and `all_reduce` on the same jumbo machines?

## The main job on stock hosts, at 36b2ba03

These are 44 machines. The rows ran in this order, within 24 minutes. The source changed once more, in how a `Trainer` resumes. Each fault began 2.5 s after the last submission
started, which is about when it is saved, and the servers returned after each round. Every model was checked.

| Seconds, each round | Burst | Close-to-model | Last-submit-to-model |
| --- | --- | --- | --- |
| `all_reduce` in buckets of 1 MB | 8.2, 10.1, 9.0 | | |
| The defaults, after a first burst of 10.4 | 10.35, 10.40, 10.40, 11.65 | 1.68, 1.66, 1.72, 1.38 | 4.80, 3.37, 5.58, 3.56 |
| The leader paused | | 1.19, 1.21, 1.67 | 5.38, 3.55, 3.85 |
| 12 validators paused | | 1.37, 2.11, 1.30 | 3.28, 3.89, 5.12 |
| An inspector killed | | 1.02, 1.24, 1.44 | 2.81, 4.28, 3.56 |
| A region's 7 members killed, with all 42 of their servers | | 2.69, 2.80, 2.29 | 5.10, 4.81, 4.05 |
| Release 0.3 | 22.8, 23.7, 23.1 | 12.0, 11.2, 9.5 | 14.0, 16.2, 11.0 |
| Goal | 10.35, which is 1.15 times `all_reduce` | 2.0, and 2 more with a fault | 4.5 |

The burst is 1.16 times `all_reduce`, so it misses its goal by less than the reference's own spread. I stopped a second run of the reference, because I had started release 0.3 before it ended.
Rounds with a fault followed 5 idle seconds and came later, so those that are faster than the defaults show only the noise. Paused validators no longer cost time ([2730](2730-paused-validators.md)).

| Seconds at 50%, 90% and the last | Stock burst of 10.4 s | Stock, arrivals over 30 s | Jumbo burst of 6.7 s |
| --- | --- | --- | --- |
| The links' limit: a member's 294 MB at 1 Gbit/s | 2.4 | 0.12 after the last `saved`, for a delta of 15 MB | 2.4 |
| Saved | 4.6, 7.0, 7.6 | 24.7, 30.2, 31.8 | 3.6, 4.1, 4.6 |
| Aggregators have read | 7.7, 8.3, 9.2 | 31.7, 32.1, 32.3 | 3.8, 4.6, 5.8 |
| Attested | 9.9, 10.0, 10.0 | 32.7, 32.7, 32.7 | 6.4, 6.4, 6.4 |
| Members hold the model | 10.3, 10.3, 10.4 | 33.2, 33.3, 33.4 | 6.7, 6.7, 6.7 |
| One submission in all such rounds: median; slowest 1% | 5.2; 8.5 | 2.4; 4.6 | 3.6; up to 6.8 |
| Hosts: transferring, computing, waiting | 83, 7, 10%; disks 3% busy | 42, 5, 53%, of which 40 before their own submission | 65, 14, 21% |

**In a stock burst, TCP on these tunnels stands in the way.** The hosts transferred for 75 to 83% of the time, at a mean of 365 to 404 Mbit/s, and used 0.9 of their 4 cores. Plain TCP needed 10.6 to 12.4 s for 0.3's traffic on
such machines. The last uploaders and readers differed from round to round, so they were slow connections rather than slow machines. Aggregators received 9.7 GB where 7.2 suffice.
Close-to-model is a chain of steps: 0.5 s until the last aggregator has read, 0.4 s to decide, release the seeds and attest, and 0.7 s to store, certify and deliver the model.

## The main job on jumbo hosts

The first set was 44 of the next section's machines, and has the table above. I ran a second set because the first lacked release 0.3. Its source is the release's.

| Seconds, each round | Burst | Close-to-model | Last-submit-to-model |
| --- | --- | --- | --- |
| First set: 36b2ba03, after a first burst of 7.80 | 6.50, 7.52, 6.74 | 1.46, 0.64, 1.14 | 3.94, 3.49, 2.80 |
| Its `all_reduce`, without buckets | 10.0, 9.8, 9.9 | | |
| Second set: 894da6c6, after a first burst of 6.35 | 5.62, 5.34, 5.37 | 0.66, 0.74, 0.70 | 2.65, 2.36, 2.25 |
| Its `all_reduce` | 8.1, 8.1, 8.1 | | |
| Its release 0.3 | 17.3, 16.4, 16.9 | 5.90, 5.79, 1.94 | 7.57, 7.33, 3.28 |
| Goal | Half of `all_reduce` | 0.9 | |

**The burst misses its goal on both sets, at 0.68 and 0.66 times `all_reduce`. Close-to-model meets its goal only on the faster set.**
In the first set's two slow rounds, 0.65 to 0.7 s passed between the last read and the attestation, and 0.45 s in the fast one. In its bursts, the median upload took 3.6 s, of which its own bytes need 0.7 s.
The aggregators' reads share the links meanwhile. Even on the second set, the last update was saved after 4.5 s, which is already past the goal.

## The large consortium, at 67510e37

These are 110 jumbo machines, laid out as in 2661. Every model was checked, and every update was saved on time. The machines needed 48% more CPU time for the inspections than that entry's last set.

| Round | Fault | Aggregators that had resigned | Burst, seconds | Saved | Aggregators have read | Attested | Members hold the model |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1, cold | | 1 | **124.9** | 69, 76, 88 | 94, 100, 102 | 110 | 123, 124, 125 |
| 2 | | 1 | **121.6** | 71, 78, 88 | 92, 103, 104 | 106 | 119, 120, 122 |
| 3 | 8 nodes, the leader and an aggregator killed after 30 s | 3 | **130.4** | 74, 85, 89 | 88, 111, 113 | 113 | 127, 128, 130 |
| 4 | | 5 | **141.0** | 70, 85, 103 | 100, 121, 124 | 126 | 139, 140, 141 |
| 5 | The trainers' connections reset each 20 s | 5 | **154.6** | 76, 89, 97 | 100, 129, 130 | 133 | 145, 147, 155 |
| 6 | | 5 | **144.1** | 72, 83, 93 | 99, 126, 129 | 129 | 142, 143, 144 |

Triples are the seconds at 50%, 90% and the last. **The goal of 120 s is missed, with a median of 133 s.** Both rounds with faults are within their 180 s.

The servers' hosts transferred for 89 to 95% of the time, at a mean of 837 to 983 Mbit/s, and computed for 3 to 7%. The trainers' hosts transferred or waited to send for 50 to 58%, computed for 7 to 9%, and waited 23 to 34% for the round's end.
The nodes sent 357 GB, which is 71 s of every link. With the members' other traffic and a slow trainer's download, the limit is about 95 s, as in 2661.

**The tail is the standbys of resigned aggregators.** The same few machines resigned again in every round, and the burst grew with their number. The busiest aggregator then received 9.0 GB, against a mean of 5.9, which is
25 s more on its link. It also held 2.1 GB of memory. One resigned machine had 84% CPU use against a median of 30%. I did not check that the other five were slow, and I lost the raw samples, which were too large to copy.
So resigning may cost more than it saves here. Spreading a resigned machine's slices over all others would shorten that tail, and is not built.

## Learning, at 3710c0da

`benchmarks.full_fine_tuning` ended at a held-out loss of 4.18167, beside FedAvg's 4.18176, now with 8-bit deltas through the cluster. `benchmarks.batch_norm` repeated the nine losses of
[2422](2422-the-initial-bound-of-running-statistics.md) to four digits: each mean is within FedAvg's range over three seeds, and two single runs are above it, by 1.3% and 0.1%.

## A long history

`benchmarks.history year` wrote its 2.1 million certificates in 527 s, and I stopped it after 720 s, before its first figure. So the figures for a year of history are those of release 0.1 in [311](311-goals-and-single-runs.md), and the manual no longer has them.
In three runs of `benchmarks.audit_replay` at 3710c0da, `audit verify` of a masked round took 3.7 times as long as hashing its inputs on one core, which was about 0.8 s, and `audit replay` 6.75 times.

## Figures that the manual no longer has

They are from code between releases 0.2 and 0.3, which was squashed into 00afda1, in plaintext, and from one or two rounds each.

- On stock hosts with 0.1% loss, a burst took 29 s, and close-to-model 4.9 s. With 100 Mbit/s, an update was saved after 15 s, and the model came 7 s after the close.
- On jumbo hosts, a burst of 300 trainers, of which 40 aggregated, took 34 s. With 1,000 it took 149 s, or 195 s if a server failed.
- In `benchmarks.round_cases` with 16 members, 20 audit reads a second lengthened a burst by 4 and 10%.
