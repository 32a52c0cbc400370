# 862. Momentum in the final model

**Found by** a model that tested the connectors.

**How it showed.** A script that restarted after its last round saved `p + m (p - q)`, and exited with 0.

**Cause.** The Trainer begins one step before it reads the request to stop. With gradient accumulation it never ends that step, where the callback reloaded the model.

**Fix.** `on_train_end` always loads the global model.

**Test:** `test_script_that_starts_after_its_last_round_ends_with_the_global_model`.
