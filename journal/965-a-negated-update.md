# 965. A negated update still cancels two correct ones

Revises [42](42-scaled-update.md). **Found by** a model that reviewed the journal. It stays open.

**Tried.** The commit "Give an update far above its bound the clip factor 0", which the next one reverts, drops an input whose norm is over
8 times its bound. The expected failure then passes. With `examples/finetune/run.py --rounds 6`, one run each, the held-out loss was:

| Last member's scale | Rule | Round 1 | 2 | 3 | 6 |
| --- | --- | --- | --- | --- | --- |
| 1 | In force, from 42 | 2.441 | 1.461 | 1.179 | 0.795 |
| 100 | In force, from 42 | 2.478 | 1.566 | 1.188 | 0.793 |
| -100 | In force, from 42 | 3.942 | 3.491 | 3.263 | 3.513 |
| 100, and by the arithmetic also -100 | Attempt | 2.893 | 1.701 | 1.362 | 1.089 |
| -15 | Attempt | 3.942 | 3.491 | 1.841 | 1.284 |

It helps against a fixed large scale. But a scale of -15 did the whole damage for two rounds, and a liar that keeps its norm below the limit
does so in every round. And a member with useful but oversized updates loses its data: 37% more loss, where the target of 42 is 5%.

**Why no rule on one round's updates fixes it.** A rule on norms treats -2 like 2, and correct members must keep that range. A rule on directions
sees the deltas (1, 1, 1, -2) also among correct members with different data: where FedAvg has converged, the deltas sum to zero, so each is
the negated sum of the others. Dropping the fourth would move the model away from that member's data, and the default must match FedAvg
for correct members. Telling the two apart needs trusted evaluation data, which the aggregators lack.
