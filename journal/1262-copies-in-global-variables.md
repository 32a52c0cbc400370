# 1262. An optimizer's weights in a global variable, and an unchecked Flower client

Revises [573](573-exact-checks-in-the-integrations.md) and [992](992-hooks-that-restore-weights.md). **Found by** a model that compared the tests with release 0.2.

**How it showed.** Two updates that did not start from the global model were certified: that of an optimizer with slow weights in a global variable, and with `allow_unchecked_model`, that of a Flower client that ignores its parameters.

**Cause.** The search for copies stopped at a function's closure. The exact check of a `PeftModel` had replaced 0.2's second training call also where no such model is visible.

**Fix.** The search includes the attributes of the optimizer's own classes, and the global variables that its functions load, also through a module or a class. It skips the global variables of installed packages, whose caches have tensors of any model. For a Flower client without a visible `PeftModel`, 0.2's check is back: if an update is nearer to earlier weights than to its start, the client trains once more from shifted weights, and must keep the shift. The distances only decide whether to check, so they refuse nothing.

**Tests.** Three more cases of `test_inaccessible_copy_of_the_weights_is_refused`, `test_unchecked_client_that_ignores_the_parameters_is_refused`, and 0.2's `test_client_that_repeats_its_direction_is_probed_once_and_accepted`.

**Cost and limits.** An optimizer that only reads a global object with other tensors of the adapter's shapes is refused too, as with a closure. An unchecked client can train twice in one round of a process. That check does not find a client that loads only some arrays. A copy in an installed package's global variable, in a file or behind `globals()` is not found.
