# 2423. Near copies with dominant values

## Problem

A tester's tabular model had two buffers of 32 moving averages, under names that get no scale. They had 99.9% of each change's squared norm, and a site's
statistics are the same in every round. So from round 2 on, every new training was within a tenth of its change from the last one, and was refused.

## Options

| Option | Verdict |
| --- | --- |
| Recognize more names, or discount all vectors | A guess. It misses a covariance or a codebook, and makes every whole model hash its parent again. |
| A robust statistic of the sketch | Each of its sums has every 31st value, so 64 outliers reach all of them. |
| Store a sample of the values too | The most exact, but another file and `fsync` in each submission, and homes have no samples of earlier updates. |
| **Take the radius from the other values** | Needs only the new update and its parent, and only for an update that would be refused. |

An outlier's binary exponent exceeds by more than 3 that of the 1,024th largest changed value: of the median in a small change, and of the top 1/64 in a large one.
Two limits keep the old radius elsewhere. Nothing changes unless the other values have under a quarter of the norm, which Gaussian and Student's t changes never
reached in the tests, dense or sparse. And the radius shrinks at most a hundredfold, because sparse training with weight decay also looks like a few outliers.

The tester's script now saves all 24 updates, and a copy whose weights differ by 2% is still refused, from the same parent and from the next.

## What it costs

For such a change, a copy passes if it differs by over a tenth of the other values' norm: for example with half of the weights' change, or with the buffers rounded to
`bfloat16`. And two sums can reveal a member's statistics, as they could already reveal a `running_mean`. The old rule prevented that only by stopping the training.

## Not changed: SGD after a rollback

With small steps, SGD follows the full gradient in any order of the batches. After a rollback, its update is within a sine of 0.1 of the abandoned one, however long
the integration continues it. Release 0.3 accepted twice the change. But the sum of such multiples, minus a multiple of the earlier sum, is the absent member's update,
which is what the rule is for. Nothing in the values separates new batches from a repeated training at another learning rate. Noise that passes the check would
change the training silently, and still leave that estimate within 10%. So it is a known issue, and the refusal names what helps: other data, or AdamW for one round.
