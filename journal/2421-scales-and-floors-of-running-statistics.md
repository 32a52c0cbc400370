# Scales and floors of running statistics

## Problem

Scales that follow the parent let a liar's influence grow exponentially ([2003](2003-bounds-that-liars-cannot-set.md)), so the spec
must pin them. A fresh BatchNorm has variance 1 whatever its data will be.

## Experiment

`benchmarks.batch_norm`: a small fresh ResNet through Flower, 6 unequal members, 12 masked rounds on scikit-learn's digits.
The table has the held-out loss of seed 1, and the largest norm in round 1.

| Scale of a fresh variance | Pixels to 255 | Norm | Pixels to 1 | Norm |
| --- | --- | --- | --- | --- |
| FedAvg | 0.0538 | | 0.0513 | |
| 1 | 0.0847 | 13,312 | 0.0615 | 14.5 |
| 2^6 | 0.0662 | 208 | 0.0516 | 3.6 |
| **2^10** | 0.0616 | 15 | 0.0496 | 3.4 |
| 2^14 | 0.0540 | 3.9 | 0.0513 | 3.4 |
| 2^18 | 0.0520 | 3.4 | 0.0786 | 3.4 |

A small scale lets the statistics set the norm. That clips the first rounds, and gives a liar that norm for the weights too. A large
one rounds small variances away, and presumably sooner in a larger model, whose step is coarser. Parameters get no scale: an
embedding with values of 800 still moves by the learning rate.

With the chosen rule, for seeds 1, 2 and 3:

| Model and pixels | FedAvg | Masked, default settings | Masked, `initial_bound = 30` |
| --- | --- | --- | --- |
| Fresh, to 1 | 0.0513, 0.0839, 0.0482 | 0.0496, 0.0821, 0.0477 | |
| Fresh, to 255 | 0.0538, 0.0854, 0.0479 | 0.0616, **0.0901**, 0.0574 | 0.0522, 0.0858, 0.0479 |
| A stage of ResNet-50, to 1 | 0.0973, 0.1213, 0.0887 | 0.1142, **0.1380**, 0.1024 | 0.0973, 0.1216, 0.0881 |

Each mean is within FedAvg's range, but the two bold runs are above it. The last column shows the cause: the default `initial_bound`
clips round 1, to 0.2 and 0.4. The scales themselves cost nothing. With 2^6, raw pixels gave 0.0662, 0.1037 and 0.0637.

## A tester's two finds

**One liar of ten set every variance to 0,** within its bound, which multiplies a layer's output by 316. Clamping at the export
had only kept them nonnegative. A variance now keeps 1/16 of its parent's value, under every rule. A half would also slow a
correct fresh variance on its way from 1 to 0.02. The floor limits one round. A persistent liar compounds it, and can raise a variance or
shift a mean by its bound times the scale. docs/privacy.md says so. Not built:

- The logarithm of a variance makes the bound relative, but is the exponential growth of 2003.
- Its fourth root needs no scale, but the model is then not FedAvg's mean, and model 0 does not return bit for bit.

**A task created from a saved model had other scales,** so the same tensors had another fingerprint and sketch, and entered a second
sum. A home now compares updates, and names their parent, under scales that depend only on the tensors' names. Carrying the
exponents in the file would not survive `save_pretrained`. The ledger still sees two fingerprints.
