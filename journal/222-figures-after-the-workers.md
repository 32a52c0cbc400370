# Figures after the workers and the shorter queues

Commit b44c072, with the driver and checks of [209](209-alternatives-and-figures-on-separate-machines.md), on two sets of machines like those of
[221](221-queues-and-tails.md). Every model matched a float64 computation. Times are seconds, and each run's first round is left out.

| | b44c072 | 46b4e6a, before these changes | Release 0.1 | `all_reduce` |
| --- | --- | --- | --- | --- |
| First set: close-to-model in rounds 2, 3, 4 | 1.75, 1.45, 2.82 | Medians of three runs: 2.12, 1.80, 3.13 | | |
| First set: bursts | 13.97, 13.95, 13.99 | 14.16, 14.97, 14.79 | | |
| Second set: close-to-model; burst | 1.80; 13.80 | | 11.22; 30.10 | 8.56, 8.28, 8.27 |
| Second set: bursts with `"members"`, three runs of each, alternating but for the first | 5.11, 4.97, 4.93; 5.05, 5.18, 5.41; 4.81, 5.08, 5.07 | 5.24, 5.26, 5.25; 5.23, 5.30, 5.54; 5.30, 5.23, 5.84 | | |

Both bursts meet their goals of 15 and 5.5 s. The old code's medians also did on these machines, unlike on those of 209, so only 0.8 and 0.2 s are gains.
A first round took 14.93 and 14.17 s. Organizations with four machines were not run.

## Close-to-model still misses 1.5 and 2 s

Twenty rounds, in order: 1.75, 1.45, 2.82, 2.65, 1.81, 1.95, 1.51, 1.80, 2.08, 1.53, 1.55, 1.62, 1.55, 2.68, 1.50, 2.30, 1.84, 1.54, 1.63, 1.56.
The median is 1.69. The decision was seen after a median of 0.60, and the last model 1.05 later. The median time to saved was 1.13; the longest, 3.94, is unexplained.

An aggregator needs 0.29 s of its link for each update, and by the traces has an update's first shards about 0.62 s after the call. A reader with only those two limits
finishes 1.15, 1.01, 1.10 and 0.56 s after the last `saved` in the four slowest rounds, and by 0.13 s in all others. So the worst rounds are bound by
the five links, and only more aggregators or machines remove that. Without a backlog, a traced round had these steps:

| Step | Seconds |
| --- | --- |
| The aggregators learn of the last certificate | 0.15 |
| Measurements, signatures and the decision's commit | 0.25 |
| Attestations, the manifest and the table | 0.2 |
| The median member's download, and then the last one's | 0.7 and 0.15 |

Two changes remain, each estimated at 0.1 to 0.15 s. Holders could serve a part of a shard before its end has arrived. Relays could forward
slices before they have the table, which would let a lying aggregator's bytes reach every member.

## 1,500-byte packets and 0.1% loss

One run on a third set. With CUBIC, plain TCP gave each of 5 receivers a median of 699 Mbit/s, and each of 40 a median of 467. The floors are those of 209.

| The hosts | First burst | Burst; floor 18.0 | Close-to-model; floor 1.56 |
| --- | --- | --- | --- |
| Allow BBR | 24.25 | 19.13 | 2.49, or 1.60 times: **missed** |
| Forbid BBR | **All updates were saved, but the round had not ended after 100 s** | | |

That run had no trace. By the usual formula, a CUBIC flow carries under 1 MB/s at this loss and 90 ms. Plain TCP's total then comes from the flows within a region, which
lose nothing, whereas a round needs shards from every region, over one connection to each node. Several connections to a node were not tried.
