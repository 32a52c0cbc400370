# A bound that knows the members' sizes, against equal steps

Revises the default of [42](42-scaled-update.md).

## Problem

A round is an epoch, so a member with 1,200 examples takes 150 steps while the others take 15 and 10. Its first update was 11 times as long as
the median one, and `clipped_mean` kept a fifth of it. The target: held-out loss within 3% of FedAvg's after 3 and 20 rounds, while an update scaled
by 100 is clipped to a bound that its own norm cannot raise.

## Method

`python -m benchmarks.unequal_members SCENARIO --seed N`. MiniLM with LoRA in its last two layers classifies 20 tokens of `fortunes` into 8 topics:
AdamW, batches of 8, a linear decay from 1e-3, no dropout, 600 held-out texts. `three` has 1,200, 120 and 80 examples, and `forty` has 640 / rank.
The aggregators' own functions compute the models. Cells list seeds 1, 2, 3. A lack of CPU time cut the rejected options' long runs.

| `three` | Loss after 3 rounds | After 20 | Examples in 3; 20 rounds |
| --- | --- | --- | --- |
| FedAvg | 1.088, 1.104, 1.121 | 1.231, 1.256, 1.238 | 4,200; 28,000 |
| **`scaled_clipped_mean`** | The same: nothing is clipped | The same | The same |
| `clipped_mean` | 1.603, 1.579, 1.662 | 1.088, 1.123, 1.120 | The same |
| 58 equal steps, the mean epoch | 1.510, 1.483, 1.533 | 1.009, 1.001 | 4,176; 27,840 |
| 130 equal steps, the weighted mean epoch | 1.103, 1.121, 1.181 | 1.189 | 9,360; 62,400 |

| `forty` | Loss after 3 rounds | After 20 | Examples in 3; 20 rounds |
| --- | --- | --- | --- |
| FedAvg | 1.837, 1.809, 1.819 | 1.115, 1.194, 1.142 | 8,169; 54,460 |
| **`scaled_clipped_mean`** | The same: nothing is clipped | The same | The same |
| `clipped_mean` | 2.054, 2.041, 2.040 | Not run | 8,169 |
| 9 equal steps | 2.055, 2.037, 2.033 | Not run | 7,898 |
| 30 equal steps | 1.900, 1.864, 1.893 | 1.167 | 26,203; 174,516 |

FedAvg overfits `three` after about 7 rounds, so every slower option is better at round 20 there.
On a cluster, with three Trainers and the callback (`benchmarks.unequal_cluster`), the default clipped none of 60 updates, and reached 1.098 and 1.215.

## Decision

The bound. Equal steps are 12 to 37% worse after 3 rounds at equal cost. With 2.2 to 3.2 times the examples they still miss 3% in four of six runs,
and the right count depends on the data, so it cannot be a default. `plan.steps` remains, and makes the sizes equal.

## The form of the bound

n steps have a norm between sqrt(n) and n times one step's, and both occur: the ratio of 11 in round 1 fell to about 2 later. This is the range of
bound / norm over all honest updates of the six FedAvg runs:

| Exponent of the size | Smallest | Largest |
| --- | --- | --- |
| 0 | 0.12 | 27.1 |
| 0.5 | 0.57 | 7.0 |
| **0.75** | 1.13 | 6.0 |
| 1 | 1.61 | 11.9 |

Scaling each of those 2,580 norms by 100 left its bound unchanged. The following forms were rejected on paper:

- A weighted median: a member with most of the weight sets its own bound.
- The lower median of the others: of three members, one that is slow or lies has both others clipped to nearly nothing. The upper median has a price.
  With equal sizes it gives exactly the factors of `clipped_mean`, so the shortest of three updates may grow to twice the longest other one.
- No floor `L`: light members are clipped if the scripts take equal steps without a plan.
- No cap: in that case, a member with 184 times the median weight could scale by 100.

## Data that the rule was not chosen on

e5-small-v2 and 14 other topics. `skewed` has 700, 500, 90, ..., 16 examples with different topic mixes; `dominant` has 1,500, 60, 40, 30 and 20.

| Loss against FedAvg | After 3 rounds | After 20 | Clipped updates | `clipped_mean` after 3, seed 1 |
| --- | --- | --- | --- | --- |
| `skewed` | 0, 0, 0 | 0, 0.0%, 0 | 2 of 480, by 0.96 at worst | -2.1% |
| `dominant` | +1.6%, +0.7%, +1.0% | +0.5%, +0.3%, +0.4% | 7 of 300, by 0.73 at worst | +8.7% |

The two `skewed` runs without clipping are FedAvg by definition, and were not repeated under `mean`. A member with 16 times the others' examples or more can
still be clipped in early rounds, when its steps agree.

## One member scales every update by 100

Seed 1. Each scaled update was clipped, with a factor of 0.013 to 0.052.

| Loss after 3 rounds (after 20) | Honest | Lightest scales | Heaviest scales | Heaviest, under `mean` |
| --- | --- | --- | --- | --- |
| `three` | 1.088 (1.231) | 1.086 (1.230) | 2.208 (1.785) | 12.99 |
| `forty` | 1.837 | 1.837 | 1.680 | 4.30 |

A member with 86% of the weight spoils the model within its bound. It could do so without scaling, too.

## Weights left at 1

After 3 rounds, `three` had 1.955, 1.931 and 1.937, and `forty` 2.064. With 130 equal steps, `three` still had 1.268, 1.304 and 1.219. No rule can know
the sizes, and a count that a member signs would let it raise its own bound. So `found draft` requires the weights. `cluster init` does not.
