# 805. `--at` gave a round or model that did not exist yet

**Found by** a model that tested the client.

**Symptom.** For a time in a round that a rollback to the latest model had ended, `round show --at` gave the next round. For a time before the task existed, `get_model` gave model 0, and only the command warned.

**Cause.** The end of a round was checked only if it changed the parent, and never for round 0.

**Fix.** A round needs the validators' confirmation that its predecessor had ended, and model 0 that round 0 had.

**Tests.** `test_date_in_a_round_that_a_rollback_ended_does_not_select_the_next_round`, `test_date_before_the_task_existed_is_refused`. **Cost.** A time before the first close is refused if the validators have no commit time for model 0.
