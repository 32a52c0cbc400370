# A new task could neither start nor finish

**Found by** two models that tested the ledger and whole histories of release 0.2.

**Symptom.** If the aggregators had lost model 0, `--finish-task` left the task running, and it blocked suspensions. With three particular aggregators of
seven down, every `--create-task` failed.

**Cause.** A finish waits for a decided round, whose inputs count as disclosed, and round 0 is decided at once. Model 0 went to one fixed committee.

**Fix.** From version 3, a finish ends round 0, which has no input. Another aggregator replaces each one that does not take model 0.

**Test.** `tests/unit/ledger/test_draft_guards.py` and `tests/unit/governance/test_initial_models.py`.

**Cost.** None.
