# 2422. The initial bound and the delta of running statistics

## The bound

The default `initial_bound`, `0.01 * sqrt(d)`, clipped round 1 of a small ResNet to 0.2 or 0.4 ([2421](2421-scales-and-floors-of-running-statistics.md)). Can one default
serve that model, a dominant member's warm-up, and the small updates of light members?

**No.** Round 1's step is the bound times the ratio of the weights, divided by 2^24. The dominant member of [2152](2152-masked-learning.md) needs twice the default, and the light
members of [2003](2003-bounds-that-liars-cannot-set.md) need a tenth of it. Both train LoRA with very unequal weights. They differ in the learning rate and the steps, which model 0 does not show.

| Option | Verdict |
| --- | --- |
| Ten times the default for whole models | At 82M values the step would be 5e-5, about a fine-tune's learning rate. |
| End a badly clipped round 1 without a model, and keep its norms as the baseline | Safe only if no seed is released. But a client never resubmits a decided round's adapter or a near copy of it, so all would train again from the same parent, which SGD cannot ([2423](2423-near-copies-with-dominant-values.md)). Not built. |
| **At least 32 for a model with running statistics** | Its step is that of the default for 10M values, and larger models keep theirs. Round 2's bound is 8 median norms, which was as high in these runs. |

The rule depends only on the spec. A liar gains nothing, because the decision excludes it above 4 median norms of the same round. Adapters without statistics are unchanged, so
their two known issues stay, and their benchmark was not repeated.

`benchmarks.batch_norm` with the default settings, held-out loss for seeds 1, 2 and 3, one run each:

| Model and pixels | FedAvg | Before | Now |
| --- | --- | --- | --- |
| Fresh, to 1 | 0.0513, 0.0839, 0.0482 | 0.0496, 0.0821, 0.0477 | 0.0519, 0.0821, 0.0486 |
| Fresh, to 255 | 0.0538, 0.0854, 0.0479 | 0.0616, 0.0901, 0.0574 | 0.0513, 0.0865, 0.0479 |
| A stage of ResNet-50, to 1 | 0.0973, 0.1213, 0.0887 | 0.1142, 0.1380, 0.1024 | 0.0976, 0.1214, 0.0889 |

Each mean is within FedAvg's range. Seed 2 is FedAvg's worst, and two of its runs still end above that, by 1.3% and 0.1% instead of 5.5% and 14%.

## The delta

A row of 256 values shares one step, and can hold a weight beside a variance with the scale 1,024. With 8 bits, a weight's change of 0.1 rounds that variance by 0.8.
A tester's CNN had 0.6 to 25 times the right variances. Founding and proposals now refuse 8 bits for a model with running statistics.

16 bits have the same error, 256 times smaller. The same CNN's variances were 0.97 to 1.08 times the mean in 6 rounds, and its loss was within 1.1%. That is a known issue.
Rows that end with their tensor would repair both, but every reader of a delta would need the tensors' borders in each slice.
