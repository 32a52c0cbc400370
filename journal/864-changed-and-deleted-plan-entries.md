# 864. Changed and deleted entries of a plan

**Found by** three models that tested the connectors and the trainers.

**How it showed.** A deleted hyperparameter stayed in force in running trainers only. After a change of `warmup_steps`, no trainer could start in the open round. After `last_round` was deleted, trainers exited with 0 while the task continued.

**Cause.** The script's values were overwritten. The schedule came from the latest plan at construction, and was then checked against the open round's. The deleted `last_round` was kept on purpose, because the schedule ends there.

**Fix.** The callback and its checkpoints keep the values that a plan replaces. The schedule's entries apply in each round, so an added callback now follows them too, and its refusal is tested with a scheduler that cannot change. A script that reaches a deleted `last_round` raises an error.

**Test:** `test_deleted_hyperparameters_return_to_the_scripts_values`, `test_script_that_starts_after_a_change_of_the_schedule_follows_each_rounds_plan`, `test_script_fails_at_the_end_of_its_schedule_if_last_round_is_deleted`.
