# Momentum applied by the members

## Problem

fedvault had no server optimizer. In an offline simulation with 40 members, momentum needed 12 rounds for the loss that the mean
reached in 22. That simulation had no clipping, and clipping measures each update's distance from the parent, which momentum enlarges.
The bar for keeping it: on a cluster, with clipping, the plain run's final loss in at most 70% of the rounds, on 3 seeds.

## Options

| Option | Outcome |
| --- | --- |
| Nesterov momentum in the aggregators | Not built. It adds state to the bit-exact arithmetic, to bundles and to rollbacks. The simulation found it no better |
| Members start from `p + m (p - q)`, and submit `p` plus only their own change | Not built. Clipping would see the true change, but the published models would lack the momentum, and the real one would depend on the whole history |
| Members start there, and submit what they trained (chosen) | No change to aggregation or audits |

`q` is the model that `p`'s own round started from. So the start is a function of `p` and the plan, and there is no state to lose:

- After a restart or a missed round, the member reads `q`. Otherwise it still has it.
- After a round without a model, it starts from the same weights again.
- After a rollback to `p`, `q` is an ancestor of `p`, so nothing of an abandoned model remains. "The model that this process saw last"
  would have been wrong in all three cases.
- A member that may not read `q` starts from `p`, which lowers the effective momentum by its share of the weight.

The callback loads `p` when a round ends, and the start only at the next step. So evaluations, checkpoints and the end of training have
the certified model. The checks that an update was trained compare with the start too; otherwise momentum alone would pass as training.

## Method

`python -m benchmarks.momentum`: pythia-14m, rank 8 on all linear layers, 24 rounds of `clipped_mean` on a local cluster. 40 members, five for each of
8 texts, take 2, 3, 4, 6 or 15 AdamW steps of 256 tokens a round, with data and weights in proportion. Each keeps its optimizer's state. The
held-out loss is the mean over 4,096 tokens of each text. A seed sets `lora_A` and the division of the texts.

The texts are the first 1.4 million characters of these Debian 12 packages, by their respective authors: `dict-foldoc`, `dict-gcide`, `dict-jargon`,
`dict-wn`, `fortunes`, `perl-doc` (the pods), `python3.11-doc` (the library's sources) and `vim-runtime` (the help files).
The whole output layer made a round take 37 to 45 s of one core, so the loss covers only the first 4,096 tokens of the vocabulary (20 to 30 s).

## Choosing the setting

On seed 100 only, with the same trainers and an offline clipped mean. The plain run got five learning rates, so that momentum could not win
by acting as a higher one.

| Momentum | Learning rate | Loss at round 12 | At round 24 | First round at or below 3.558 | Clipping bound at round 24 |
| --- | --- | --- | --- | --- | --- |
| 0 | 1e-3 | 3.679 | 3.581 | | 0.69 |
| 0 | **2e-3** | 3.647 | 3.558 | 24 | 1.19 |
| 0 | 3e-3 | 3.649 | 3.558 | 24 | 1.73 |
| 0 | 4e-3 | 3.654 | 3.561 | | 1.99 |
| 0 | 6e-3 | 3.680 | 3.590 | | 2.70 |
| 0.5 | 3e-3 | 3.604 | 3.515 | 18 | 1.64 |
| 0.7 | 3e-3 | 3.601 | 3.492 | 16 | 1.65 |
| **0.8** | **1e-3** | 3.565 | 3.451 | 13 | 0.80 |
| 0.8 | 2e-3 | 3.594 | 3.468 | 15 | 1.36 |
| 0.9 | 1e-3 | 3.598 | 3.486 | 16 | 1.09 |

## Result on a cluster

| Seed | Model 0 | Plain, round 24 | Momentum 0.8 at 1e-3: rounds to that loss | Its loss at round 24 | Momentum 0.8 at the plain run's 2e-3: rounds |
| --- | --- | --- | --- | --- | --- |
| 1 | 4.218 | 3.553 | 13 (54%) | 3.459 | 16 (67%) |
| 2 | 4.212 | 3.549 | 13 (54%) | 3.446 | 16 (67%) |
| 3 | 4.195 | 3.594 | 14 (58%) | 3.515 | 18 (75%) |

The chosen setting meets the bar. Momentum by itself, without lowering the learning rate, misses it on one seed; that column was run afterwards, as a control.
All 40 updates were in every model. Of 960 updates, the plain runs clipped 179 to 182, and those with momentum at 1e-3 clipped 132 to 141.

## Costs

- Wrong guess: the bound would grow by up to 1 / (1 - m), which is 5. At equal learning rates it fell by 5% at 0.5 and 0.7, and grew by 14 to 16% at 0.8 and by 58% at 0.9.
  Probably the members' own changes largely cancel in the mean, so that the shared term is small beside each. With fewer or more similar members it would grow more.
- Honest members repeat whatever entered `p - q`, so a poisoned update acts up to 1 / (1 - m) times, like an honest one. No attack was measured.
- One small model was measured. With 8 members, the earlier simulation gained only 24%. So the default stays 0.
