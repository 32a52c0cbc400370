# Rounds that train nothing

## Problem

With a frozen adapter and gradient checkpointing, 3 of 3 certified updates equalled model 0. Tests then showed that 0.1
also certified updates with a zero learning rate, only overflowing steps, only zero gradients, a disabled, merged or
inactive adapter, or trained base weights: each printed `DID NOT RAISE`.

## Options

| Option | Outcome |
| --- | --- |
| Require every tensor to be trainable, or to change | MiCA and LoRA-FA freeze a factor on purpose |
| Raise an error for each unchanged update | Honest runs have them. With warmup and one step per round, the first update's distance was 0.0, and so it was when the gradient scaler skipped an epoch. |
| Compare only the weights | Weight decay and momentum change them without a gradient, and so does rounding a float32 parent to 16 bits |
| Extend the round until a step has a usable gradient and the weights have changed (chosen) | It is an error only after 100 steps, or if the whole run trained nothing |

An untrained remainder after earlier rounds is only a warning: an error would keep the script from saving its model.
`Participant` compares the update with the parent, so the Flower integration has the same check.

A trained parameter outside the adapter, or a second active adapter, is refused. The update would be fitted to a model
that no other member has.

## Wrong guess

Accelerate's `step_was_skipped` stays false with the default fused AdamW, which skips an overflowing step internally.
The callback inspects the gradients instead, until the round's first usable one.
