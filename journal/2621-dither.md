# 2621. Dither

## Problem

A sum has 15 bits a value or more, and the change of a `bfloat16` value about 4. With different weights, a member separated 85 to 95% of two updates from a model, and 99% of the signs
of nine single steps of Adam ([2222](2222-a-third-privacy-test.md)). A coarser model delta cannot help, because each aggregator sees the exact sum of its slices.

## Decision

The sender adds uniform noise, from its own secret, so a retry has the same bytes.

- **A 16-bit value** gets noise as wide as its rounding interval, which is the error that the rounding already had. A value to which the parent rounds gets none. So a frozen tensor stays
  exact, and large values, whose units exceed every change, add nothing to the norm.
- **Adam's first step** gets noise of up to half of each change. With two unknown inputs of the weights 1,213 and 1,571, the best estimate of one is then off by 60%, against 71% at equal weights.
  Half that noise left 40%, and twice that noise would be an error of 58% in the model.

The payload does not say how it was trained, and a `float32` payload can have 16-bit values. So the grid is inferred from 32 of each 1,024 values. An update without a grid is not copied.

| Recovered by the nearest point of the grid | Without noise | With noise | Best guess at equal weights |
| --- | --- | --- | --- |
| Two 16-bit changes of up to 3 units, weights 1,213 and 1,571 | 100% | under 35% | 27% |
| Nine signs, weights 4,000 to 12,000 | over 95% | under 64% | 64% |

MiniLM with LoRA, 4 members of 160 to 56 examples, the float64 mean of the updates without a cluster. The held-out loss starts at 2.0843.

| Training | Error of a round's change | Loss without noise | With noise |
| --- | --- | --- | --- |
| 8 epochs of AdamW, rounded to `bfloat16` at each round's start and end | 0.5% | 1.23623 | 1.23623 |
| 60 single steps of a fresh AdamW | 27% | 1.77419 | 1.77495 |

All of those updates were recognized, and none of 32 ordinary ones of SGD and AdamW.

## What remains

The detection takes 4 ms for 15M values. A dithered update of that size costs 0.13 core seconds more in each of the sender's three passes.
Two signs with very different weights still separate, as two real values do in part. A model with both 16-bit dtypes gets the narrower noise of `float16` in both.
Several steps of a sign optimizer are not recognized.

A tester then found three ordinary updates without noise. The integrations add a 16-bit model's change to the unrounded parent, which is now recognized. Weight decay on an embedding table
outnumbered the rows of Adam's step, so rows now count by their squared steps. With the plan's momentum, both grids start from tensors that the client does not have: that is a known issue.
