# 1551. A base weight that was unfrozen later

**Found by** a model that tested the integrations.

**Symptom.** A callback added a base weight to the optimizer after step 2. The updates were certified, although they fit another base.

**Cause.** The optimizer's other parameters were listed only when training began.

**Fix.** They are listed before each step. Test: `test_base_weight_that_is_unfrozen_during_training_is_refused`.

**Cost.** One pass over the optimizer's parameters in each step.

**Limit.** By the code, a base weight that an optimizer trains during the backward pass leaves no gradient, and is not noticed. That was not run.
