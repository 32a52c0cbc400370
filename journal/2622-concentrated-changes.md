# 2622. Concentrated changes

## Problem

An inspector sees 256 sums of an update. Weight decay changes every value, so the minimum of 1,024 changed values passed an update that trained 200,
which the inspector then solved ([2222](2222-a-third-privacy-test.md)).

## Options

| Option | Result |
| --- | --- |
| Noise in extra words of the payload | With k dominant values and noise of the norm n, the solution's error is about `n * sqrt(k / (256 - k))`. Noise as large as the update still gives 10 values to 20%, and loosens a liar's bound by 41%. |
| A zero-knowledge projection, by rejection sampling | Its mask must be over ten times as large as the projection, and so is a liar's bound. |
| A secret rotation of the values, known to the holders of the `models` key | The inspector would learn only the norm. It needs a transform across slices in every sender, aggregator and replay. Not built, but it is the only option that would refuse nothing. |
| Refuse the update | Chosen. |

## Decision

256 sums determine at most 256 values. So the client requires a quarter of the change's norm outside the 256 largest values, which is then about the least error of an
inspector's estimate. Of Gaussian changes in k values, it refuses k = 400 and accepts k = 600.

Real updates of MiniLM with LoRA and a classifier (27,656 values) had at least 97% outside them under AdamW, and 55% under SGD.

A buffer with 64 means of a site's data, which [2423](2423-near-copies-with-dominant-values.md) had made acceptable, is now refused in a masked task: the inspector could read those means.
Running statistics do not count, because they dominate the first rounds of every fresh BatchNorm.

## What remains

A few values with up to 97% of the norm are accepted, and an inspector estimates 30 such values to about 9%, by the formula above. The same holds for dominant running statistics.
