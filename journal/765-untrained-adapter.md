# 765. `submit` certified the untrained global model

**Found by** a model that tested the trainers.

**Symptom.** PEFT saved a named adapter in `global/local/`, and `submit global` certified model 0. So did `submit run`, from the hidden directory of a killed `model get`.

**Cause.** Only the integrations refused an update that equals its parent, and a hidden subdirectory counted as an adapter.

**Fix.** Every submission refuses the parent's values with `invalid_input`, before it signs. Hidden subdirectories are ignored.

**Tests.** `test_adapter_that_equals_its_parent_is_refused_and_leaves_the_round_free`, `test_temporary_directory_of_a_killed_save_is_no_adapter`.

**Cost.** A 16-bit update is converted and hashed once more.
