# 931. A rollback finished its task without a RISK line

**Found by** a model that read the governance rules.

**Symptom.** A rollback in the plan's `last_round` ended that round, and so finished the task permanently. Nothing told the approvers.

**Cause.** No risk described it.

**Fix.** The execution requires the risk `TaskFinish`, unless the proposal raises `last_round` or finishes the task itself. That also refuses an open rollback that reaches the last round.

**Test.** `test_rollback_finishes_a_task_only_if_it_accepts_that`.

**Cost.** One more kind of change in version 3. Another change that ends the last round, such as a suspension below `min_updates`, has no such line.
