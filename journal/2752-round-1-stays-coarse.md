# 2752. Round 1 stays coarse

## Problem

Round 1 has no baseline, so its step follows `initial_bound`, and tiny changes are rounded coarsely ([2624](2624-unequal-weights.md)). The error of that model was known, but not what it costs a run.

## Measurements

A Llama of 4.5M values from a random start, on the bytes of four files of Debian's `fortunes`. Four equal members take 4 steps a round for 6 rounds. This is a simulation with one seed and without a cluster:
only round 1 is clipped and rounded, and the later means are exact. Each cell has the error of model 1's change, and the fall of the held-out loss after 6 rounds relative to exact means.

| Round 1 | SGD, 1e-4 | SGD, 1e-5 | AdamW, 1e-3 |
| --- | --- | --- | --- |
| As it is | 12%; 99.9% | 62%; 94.5% | 0.0%; 100.0% |
| A default bound of 1/32 | 0.5%; 100.0% | 4.4%; 100.0% | 87%; 96.1% |
| Stochastic rounding | 18%; 100.0% | 97%; 99.9% | |
| The remainder is carried into round 2 | 12%; 100.0% | 62%; 100.0% | |
| No model, only a baseline | 100%; 84.5% | 100%; 84.4% | |

The error of 62% costs a third of one round's progress. In the same runs, AdamW lowered the loss by 2.18, and SGD by 0.079 and 0.008.

## Why none is built

- **A lower bound** moves the error to the optimizer that most users have, and to the runs that learn most in round 1.
- **No model** costs a whole round, which is more than the error, and a plan of one round would end with nothing. It gains only if the same adapters are submitted again and the plan gets another round. `Trainer` and
  Flower could do that unseen, but a user of `fedvault submit` would wait for a model that does not come. With weights of 57:1 it would also discard a model whose own error is 2%.
- **A carried remainder** restores the loss, but model 1 stays as wrong, and model 2 is no longer the mean of its updates either. The home would keep a private copy of a model's size, which a retry from another home lacks and a rollback
  or revocation must discard.
- **Stochastic rounding** is the best candidate: it needs only the sender, and has no bias. But model 1 is further from the mean, and the words' norm was 1.79 times the change's at 1e-5, where the limit allows 2. For smaller changes the sender would have to declare
  the larger norm. That raises the liars' bound in round 2, and can get a minority of light trainers excluded as `over_bound`.

Both known issues stay, with `initial_bound` as their remedy.
