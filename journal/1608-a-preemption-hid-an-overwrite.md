# 1608. A preemption hid a callback's overwrite of the adapter

Revises 1651. **Found by** a model that tested that fix.

**Symptom.** A callback overwrote the adapter in `on_step_end`, SIGTERM arrived, and the resume certified the overwritten adapter.

**Cause.** Every preemption took the adapter's values as the optimizer's result.

**Fix.** They are taken only after the backward pass, before the callbacks' `on_pre_optimizer_step`.

**Test.** `test_preemption_does_not_hide_a_callbacks_overwrite`. **Cost.** One more sample in each step.
