# The optimizer's state after a rollback

Revises [110](110-copies-of-the-weights.md) and [260](260-momentum-applied-by-members.md).

## Problem

A rollback restored the weights, but Adam's first moment still pointed along the revoked update. The next update, trained on clean
batches only, had a cosine of 0.90 with it, against 0.06 with a new optimizer.

## When to clear

| Option | Outcome |
| --- | --- |
| When the previous parent is abandoned | Misses a rollback that restores the member's own parent, the usual case for the latest update |
| In every round | Changes all training, and the manual promises that the state continues |
| A count of rollbacks in the checkpoint | New state, which checkpoints of 0.2 lack |
| When a rollback ended the state's round or a later one (chosen) | Checkpoints already have that round. A state of unknown age counts as older than every rollback |

Only the last was built. A revocation before the close has the same fault without any rollback, so it clears the state too.

## What to clear

Wrong guess: `optimizer.state.clear()` is enough. Schedule-free AdamW keeps its step count in the parameter group, so it would divide new
moments by an old bias correction. We ran 131 optimizers of torch, Transformers, schedulefree and pytorch_optimizer 4.1.2 for 13 steps on one
target, cleared them, ran 13 steps on another, and compared the weights with a new optimizer's.

| Method | Equal bits | Different | Exception |
| --- | --- | --- | --- |
| `state.clear()` | 57 | 72 | 2 |
| Also reset a group's `step`, and its entries that no constructor takes (chosen) | 119 | 10 | 2 |

All of torch, Transformers and schedulefree that ran are equal. The rest are pytorch_optimizer's ASGD, five D-Adaptation variants, Kron,
Magma, Prodigy and StableSPAM, whose differences we did not trace; its SaRA and SPAM raise. A callback cannot construct a new optimizer for the Trainer.

A Flower client hides its optimizer, so a global step hook clears each torch optimizer before its first step of that round.

## Momentum

The plan's momentum uses only the parent and its own parent, so a rollback already removed it. But a lost grandparent kept every restarted trainer
retrying until its timeout, which a test with deleted shards confirmed. The read now gets one attempt, and the round otherwise starts without momentum.
