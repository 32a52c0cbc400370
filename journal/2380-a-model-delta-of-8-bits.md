# 2380. A model delta of 8 bits

The slowest member's download of the [delta](2110-the-model-delta.md) ends a masked round, and [2111](2111-the-end-of-a-masked-round.md) found that half of the bytes would shorten it by 0.4 s on stock hosts.
The delta defines the model, so its width changes what is learned. Which rounding should 8 bits use, and can they be the default?

## Learning

The scenario `forty` of `benchmarks.masked_learning`: MiniLM with LoRA, 40 members with weights of 100:1, and 12 rounds. Each variant trained on the same batches, and rounded the float64 mean of each round without a cluster.
The SGD column has a learning rate of 0.5. The error is the median round's, as a share of the norm of its change. The bias is the change of its length along the exact direction.

| Held-out loss | AdamW, seed 1 | Seed 2 | Seed 3 | SGD, seed 1 | Error: AdamW; SGD | Bias |
| --- | --- | --- | --- | --- | --- | --- |
| FedAvg | 1.119044 | 1.220217 | 1.254983 | 1.346492 | | |
| 16 bits, toward zero | +0.0007% | +0.0008% | +0.0007% | | 0.005% | -0.003% |
| 8 bits, toward zero | +0.19% | +0.20% | +0.16% | +0.58% | 1.2%; 1.9% | -0.85% |
| 8 bits, to nearest | -0.003% | | | | 0.62% | Below 0.001% |
| **8 bits, to nearest except near zero** | -0.003% | -0.002% | -0.002% | +0.011% | 0.62%; 0.97% | Below 0.004% |

The first two rows of seeds 2 and 3 are from [2152](2152-masked-learning.md). Through a running masked cluster, with `--delta-bits 8`, seed 1 ended at 1.119021, or -0.002%.

Rounding toward zero is a smaller learning rate, and that bias costs more than the noise. But rounding to nearest can make a variance negative: a row's step follows its largest change, and BatchNorm's statistics differ by a factor of a million.
So a value rounds toward its parent where the exact result is less than one step from zero. Elsewhere, rounding to nearest at most halves it. The rule needs no knowledge of tensors, and a reader does not apply it.
Encoding 262,144 values takes 0.79 instead of 0.26 ms. 16 bits keep their rule, whose bias is too small to matter.

Error feedback was not tried: the committees would need the previous round's remainder, and a replay every earlier round.

## Decision

`aggregation.delta_bits = 8` is a task's setting, which a round pins with its config. **The default stays 16**, although the loss shows no cost:

- A model differs from FedAvg by 0.6 to 1% of the round's change. A user who compares the two sees that.
- A value whose change is below 1/254 of the largest in its row of 256 does not change. An adapter's rows are uniform, but a row of a whole model can hold a bias beside running statistics.

A member that asks for the delta after the round has ended uses the width of the next round. If a proposal has changed it, that member reads the whole model once.
[2381](2381-the-certificate-still-follows-the-shards.md) has the times on separate machines.
