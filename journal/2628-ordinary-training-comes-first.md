# 2628. Ordinary training comes first

## Problem

A tester ran ordinary training under the default settings, which a plaintext task accepts, against the rules of [2621](2621-dither.md) and [2622](2622-concentrated-changes.md).

| Training | Before | Now |
| --- | --- | --- |
| A classifier on frozen distilgpt2, with SGD. 3 to 9% of the norm is outside 256 values. | Refused for every member | Saved with a warning. The model is within 0.03% of the clipped mean. |
| The same on MiniLM, with 10 steps of AdamW | Taken for one step: a silent error of 11% | No noise: 0.004% |
| FedAvg with SGD and skewed labels | Every second round refused as a near copy, from about round 45 | Not refused |
| `bfloat16` LoRA at the end of a cosine schedule, which changes 743 values | Every script failed in round 48 of 50 | Saved with a warning |
| SGD on 4.5M values, round 1 | A silent error of 30 to 90% | The same error, with a warning and a known issue |

## Dominant values

| Option | Result |
| --- | --- |
| Secret signs, from the `models` key | The inspector still learns which values dominate, and their sizes. |
| A secret permutation with signs | It still learns the sizes. Each aggregator, replay and bundle would need the key and the inverse. |
| A secret Hadamard transform before the rounding | It hides all but the norm of each block, and is the real remedy. But it changes the arithmetic of every role, and rounding errors would reach frozen values. Not built. |
| Anything in the sender alone | The projection is a public function of the words that enter the sum, so it must change the result. |
| A lower threshold | A buffer of means in raw units is below any threshold. |
| Refuse only too few trained values, and warn otherwise | Chosen. |

Values that have only shrunk by a common factor do not count as trained, so the update that motivated 2622 is still refused. Few changes on a 16-bit grid are rounding, not a frozen model.

## Adam's first step

The old test took any 32 neighbors within 10% of their largest change. The rows of a classifier pass that after several steps. A first step has one size everywhere, so half of the squared norm
must now be within 1% of one magnitude. A model of up to 2^19 values is sampled whole: it had as few as two samples.

With momentum, the grid is around tensors that only the integration has. A client could compute them from the previous model, but its masked bytes would then depend on whether that was readable,
and a retry must have the same bytes. So the integration adds the noise before it submits. Its key depends only on the parent, because fresh noise would let repeated training pass as new.

## Steady training

Near convergence a site's change stays large while the model barely moves, so its adapters are within a tenth of that change. That is exactly what a lying committee's almost unchanged parent causes,
and the leak is the same. Recomputing each such parent would tell them apart, but would cost every trainer all inputs in every late round. So between masked rounds of one task, an adapter is now a near copy only if
it has also moved by under a tenth of the parents' distance, as an old adapter under a new parent's name has. The manual states the leak.
With that alone, a tester's committee certified the previous model plus 1e-7, and got an absent member's update to 0.02%. So the trainer does recompute a parent that is within a hundredth of its change from the earlier one.
A correct model that has converged that far costs those downloads, and nothing else. Training that reaches a site's own optimum from any parent is still refused.

## The parent check

Five lying holders withheld the previous model, and trainers that had missed a round then skipped the check. They now fail with `unavailable`. Those five could already stop a round by withholding its parent.
And the integrations took the check's refusal for a missed round, so they waited for ever after a dispute's dismissal. They now submit again.

A committee also certified a right model with one invalid shard, which only the auditor got. Trainers took its true dispute for a lie, and ignored its later ones. They now encode the model and each
update again, and compare the shard roots, before they ignore a replayer. A round with a corrupt payload discredits nobody.

## The parent's rounding

In a 16-bit task with tiny steps, most of a change is the parent's rounding to 16 bits. That is the same in each training, so after a rollback every update was a near copy, also once randomized.
It is public, so the comparison now projects it out, like the momentum.

## A hole in the rule for continued training

A recovery can reopen a lost round's id on another parent. The home kept one parent for each id, so it took the open round's parent for the lost one's, and accepted a near copy as continued training.
An existing test of lost certificates found that. The rule now uses the farthest parent with that id.
