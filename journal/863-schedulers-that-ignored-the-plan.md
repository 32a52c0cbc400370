# 863. Schedulers that ignored the plan

**Found by** models that tested the connectors and the trainers.

**How it showed.** With `SequentialLR` or `OneCycleLR`, a planned rate of 1e-5 trained at 3e-3. A script's own scheduler also ignored the plan's warm-up, with no message.

**Cause.** Only the outer scheduler's `base_lrs` were scaled, and the schedule's entries were compared with arguments that the callback itself had set.

**Fix.** The peak and the nested schedulers are scaled too. A script's own scheduler is refused if it exceeds the plan's rate in any step, or if the plan has a schedule.

**Test:** `test_planned_rate_is_the_peak_of_the_scripts_own_schedule`, `test_own_scheduler_that_ignores_the_plan_is_refused`.
