# 1023. The validators alone opened a finished task to an auditor

Revises [933](933-suspended-trainers-count.md). **Found by** a model that tested that change.

**Symptom.** The validators finished a task, suspended its participants and admitted an auditor, with "0 of 0 trainers". It then read the task's updates.

**Cause.** For a finished task, only the active participants counted.

**Fix.** The suspended ones count, as in an unfinished task. `--withhold-task` still admits an auditor without them.

**Test:** `test_validators_alone_open_no_finished_task_of_suspended_trainers`.
