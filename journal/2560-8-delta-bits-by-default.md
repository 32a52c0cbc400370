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
