# 209. Alternatives and final figures on separate machines

Four choices of the partitioned round had not been compared with their alternatives on separate machines. All four stay.

`benchmarks/distributed/rounds.py` ran 40 members with 60 MB updates on 40 virtual machines with 4 cores, and an auditor on another.
Links had 1 Gbit/s, and the six regions had round trips of 20 to 90 ms and 0.01% loss. Packets of up to 60,000 bytes went through
tunnels that use the machines' cores, whose speeds differ by over 2x. Each section had its own machines. Every model was compared with a
float64 computation, and with the hash on every member. Round 1 is a cold burst with equal norms; the others have realistic traffic, and
equal round numbers have equal arrivals. Times are seconds. Versions ran one after another, not three times alternately.

## Alternatives

Commit a670fff with tracing, one run each, in this order. A slow machine's aggregator had been moved to another member.

| Variant | Cold burst | Close-to-model | Decision | The median member has every slice |
| --- | --- | --- | --- | --- |
| No relay hop | 20.14 | 5.90, 5.64 | 0.69, 0.53 | 4.86, 4.88 |
| 4 active aggregators | 18.64 | 2.71, 2.01 | 1.46, 0.85 | 2.46, 1.84 |
| Slices of 2.0 MB | 15.31 | 2.40, 1.95 | 0.90, 0.62 | 2.01, 1.86 |
| **Chosen:** relays, 3 active, 0.8 MB | 17.78 | 2.21, 1.95 | 0.92, 0.61 | 2.07, 1.77 |

An earlier run of the chosen design on these machines gave 15.17, 2.15 and 1.70, so the larger slices made no measurable difference.
They would also be fewer than 40 aggregators. The relay hop gains 3.7 s. A fourth active aggregator puts a third more bytes on each
aggregator's link, and the decision came later. Its gain under a fault was not measured.

```diff
# transfers/model_routes.py
-MIN_RELAY_CAPACITY_RATIO = 1.5
+MIN_RELAY_CAPACITY_RATIO = 99
# coordination/view.py and client/submission.py. The partitions were not rebalanced for 4.
-rank = partition.committee.index(self.machine) - self.threshold
+rank = partition.committee.index(self.machine) - self.threshold - 1
-for machine in partition.committee[: head.config.aggregator_threshold]
+for machine in partition.committee[: head.config.aggregator_threshold + 1]
# formats/blobs.py, with a new genesis
-TARGET_SLICE_COUNT = 80
+TARGET_SLICE_COUNT = 30
```

## Final figures

New machines, the default aggregators and no tracing. The rows are in the order of the runs.

| Code | Cold burst | Warm bursts | Close-to-model, rounds 2, 4, 6 |
| --- | --- | --- | --- |
| Gloo, direct exchange | 1.93 | 1.64, 2.26, 1.61 | |
| Gloo, ring `all_reduce` | 9.04 | 8.94, 8.33, 8.72 | |
| Release 0.1, a4e2dce | 27.01 | 32.69, 31.15 | 12.88, 13.91, 15.08 |
| [Senders push](211-repair-reserve-and-pushed-updates.md), 1a64f25 | 17.63 | 17.92 | 5.31 |
| 523be44, `aggregators = "members"` | 6.79 | 6.95, 6.49, 6.17 | |
| **523be44** | 17.23 | 15.57, 14.87, 15.55 | 2.43, 3.26, 3.06 |
| Aggregators pull, 5c738f1, the parent of 1a64f25 | 16.76 | 14.93 | 2.33 |
| `"members"` without [batched polls](210-headroom-on-separate-machines.md) | 6.01 | 5.63, 5.51, 5.50 | |
| 523be44, `"members"` again, with a sampler of `/proc` | 5.98 | 5.59, 5.60, 5.41 | |

Pulling stays: it was 3 s faster in both realistic rounds.

**Close-to-model misses its targets** of 1.5 s and 2 s: the median of 20 rounds is 2.30, and the worst is 3.44. In order: 2.43, 3.26, 3.06,
1.83, 2.46, 2.12, 2.26, 2.23, 2.32, 1.96, 2.46, 2.01, 2.94, 2.08, 2.28, 2.66, 1.84, 3.44, 2.02, 3.20. The median time to saved was 1.14,
and the longest 2.35.

| Phase | Least | Median | Most |
| --- | --- | --- | --- |
| Last `saved` to the committed decision | 0.56 | 0.86 | 2.12 |
| Decision to the committed model record | 1.00 | 1.18 | 1.38 |
| Decision to the last member's model | 1.14 | 1.36 | 1.72 |

The slow rounds have a backlog on the aggregators' links. A reader without latency at 123 MB/s would finish after the last `saved` in only
4 rounds, and the 3 slowest are among them. But the phase after the decision alone takes nearly all of the median's target.

**The burst misses 15 s** by 0.55 at the median. Its decision came after 13.6 to 14.3 s, of which the aggregators' links need 11.7.

**With `"members"`, the median of six bursts is 5.89, against 5.5.** That is 1.5x faster than the ring, and 3.6x slower than the direct
exchange. In the first run one member needed 4.5 to 5.2 s to save in each warm round, for an unknown reason. The batched polls were
suspected, but the two later runs are equal. In the sampled round, the busiest link received 473 MB, which is 3.8 s, and the median
aggregator used 93% of a core at the peak.

## 1,500-byte packets

Commit 6fd9fa1, one round of each kind. The hosts' default was CUBIC, and they allowed the BBR that fedvault requests. Hosts that refuse
BBR were not run. `link.py` measured plain TCP with 39 flows to each receiver; the table has the median in Mbit/s.

| Loss | 5 receivers: CUBIC, BBR | 40 receivers: CUBIC, BBR | Cold burst | Burst | Its floor | Close-to-model | Its floor |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.01% | 741, 681 | 438, 268 | 21.08 | 17.95 | 17.0 | 2.10 | 1.63 |
| 0.1% | 735, 628 | 532, 233 | 21.79 | 17.70 | 17.1 | 2.31 | 1.43 |

The floors use the faster rate: 1500 MB to each of 5 receivers plus 0.8 s, and 60 MB to each of 40 plus 0.53 s. Three figures are within
1.5x, and close-to-model at 0.1% is 1.61x. More loss did not lower CUBIC's rates, so loss is not what limits these tunnels. 5 or 6 of the
flows also stay inside a region, without delay or loss, whereas a round needs bytes from every region.
