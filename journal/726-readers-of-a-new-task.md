# A new task let trainers read each other's updates without their approval

**Found by** a model that tested governance in release 0.2.

**Symptom.** The validators alone executed `--create-task` with `--set update_readers members`. The same setting in an existing task needs two thirds of
its participants.

**Cause.** The approvals were counted for the tasks that existed before the proposal.

**Fix.** From version 3, a new task needs its participants if it has a reader that `default` lacks, or an accepted exposure.

**Test.** `tests/unit/ledger/test_draft_guards.py`.

**Cost.** Those approvals.
