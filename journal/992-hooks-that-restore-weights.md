# 992. Hooks and callbacks that gradually restored earlier weights

Revises [573](573-exact-checks-in-the-integrations.md) and [874](874-wrong-training-that-stays-accepted.md).

**Found by** a model that tested the trainers.

**How it showed.** A step hook moved each global model back toward the member's own copy, and the result was certified.

**Cause.** Only an exact restoration was refused, and only an optimizer's direct attributes were searched for copies.

**Fix.** Only the optimizer's own step may change the adapter. Both integrations compare sampled elements around each step hook, and the callback also between two steps. A hook that only reads, such as an average, passes. One that writes cannot be checked, and needs `allow_unchecked_model`. The search for copies follows closures and further objects. There is no threshold.

**Not covered.** A custom step that reads weights from a global variable, and a Flower client's own loop, are training code like any other.

**Tests.** `test_gradual_restoration_of_local_weights_is_refused`, `test_optimizer_hook_that_restores_local_weights_is_refused`, two more cases of `test_inaccessible_copy_of_the_weights_is_refused`.

**Cost.** Two samples for each hook in each step. A hook that clamps weights needs the option.
