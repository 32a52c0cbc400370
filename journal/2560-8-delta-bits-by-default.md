# 2560. 8 delta bits by default

The delta takes a trainer of the large consortium 27 to 30 s, at its link's rate, and a slow machine's download ends most rounds of the main job ([2221](2221-masked-rounds-on-separate-machines.md)).
Only fewer bytes shorten either. [2380](2380-a-model-delta-of-8-bits.md) built 8 bits and left them off, for two reasons. Neither holds for every model.

| Reason | Where it applies | Default |
| --- | --- | --- |
| A change below 1/254 of its row's largest is lost. | Running statistics, whose changes differ by a factor of a million. The spec lists those that it recognizes, but any tensor of a `state_dict` may be one. | 16 bits for both |
| A model differs from FedAvg by 0.6% of the change. | A user compares the two on a small model, where the bytes cost nothing. | 16 bits below 2^22 values |

Every other new masked task gets 8 bits: at founding, from `--create-task`, and from `--privacy masked`. The config has the resulting number, so no ledger rule and no arithmetic depends on this choice.

## Learning

| Held-out loss after 12 rounds | FedAvg | 8 bits | Error of a round's change |
| --- | --- | --- | --- |
| distilgpt2, all 82M values, on the batches of `benchmarks.full_fine_tuning`, rounded without a cluster | 4.181765 | 4.181767 | 0.48% |
| MiniLM with LoRA, 40 members, three seeds (from 2380) | | -0.002 to -0.003%; +0.011% with SGD | 0.62%; 0.97% |
| `benchmarks.masked_learning dominant --delta-bits 8`, through a cluster that clips the first rounds | 0.9417 | 0.9395, against 0.9393 with [16 bits](2152-masked-learning.md) | |

## Times

With 50M values, through a proxy of 100 Mbit/s on loopback, `model get` read 1.02 times the 50 MB delta in 5.0 s, of which the link needs 4.0 and the command 1.1 without a proxy. Two resets added 0.6 s and 8 MB.
So the download runs at the link's rate, and the large consortium's should take about 15 s instead of 27 to 30. That is a projection. On stock hosts, 8 bits gained about 0.2 s in [2381](2381-the-certificate-still-follows-the-shards.md).

## Fewer bits

With 4 bits, the same distilgpt2 run ended at 4.181472, with an error of 8.7% of each change. So learning would allow them, and they would save a slow trainer another 7 s. **They were rejected for a liar's effect.**
A row's step follows its largest value m, and a liar can raise m with one value in each row. With the largest code K, rounding then moves the row by up to 8m/K, beside the liar's own m.
Together that is `sqrt(1 + (8/K)^2)` times m: 1.002 for 8 bits, 1.03 for 6, and 1.5 for 4. Rows of 64 would make the last one 1.15. 6 bits would save 3.4 s there, and were not built.
