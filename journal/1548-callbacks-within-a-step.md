# 1548. Callbacks within a step

Revises [992](992-hooks-that-restore-weights.md). **Found by** a model that tested the integrations.

**Symptom.** A callback that moved the adapter back to earlier weights in `on_step_begin`, `on_pre_optimizer_step` or `on_optimizer_step` was accepted, depending on the callbacks' order.

**Cause.** Each change between fedvault's own `on_step_begin` and `on_optimizer_step` counted as the optimizer's.

**Fix.** The callback wraps the Trainer's dispatch of those events and of `on_substep_end`, and compares the adapter's sampled elements around all callbacks.
The backward pass, in which layer-wise optimizers run, is outside those events.

**Test.** `test_callback_that_restores_local_weights_within_a_step_is_refused`.

**Cost.** Five more samples in each step, and two in each further accumulated batch. A callback that changes the adapter in these events needs `allow_unchecked_model`, as in the others.
