# 1613. An auditor's approval for a finished task raised no `new_reader`

**Found by** a model that tested the operator's tools, from the code.

**Symptom.** An auditor was admitted with `--withhold-task`, and the members acknowledged that. A later `--approve-auditor` gave it that task's updates without an alert.

**Cause.** The notable changes came only from differences between configs, and the approval changes no config.

**Fix.** An approval that gives an auditor access writes the notable change `auditor_approval`, which the monitor reports as `new_reader`. The row is in no digest, and no record's validity depends on it.

**Test.** `test_auditor_that_is_approved_for_a_finished_task_is_reported`.
