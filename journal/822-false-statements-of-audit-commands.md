# 822. False statements of audit commands

**Found by.** Models that tested the audits and governance.

**Symptom.** `audit impact --member ''` said that no model was affected. Model 0 of a later task "matched the genesis
file". The replay of a task that one proposal created and finished timed out. `fedvault_round_number` named a round that
never opened. The runbook told an aggregator's member to replay a disputed round, which is refused.

**Cause.** The empty name selects the model. The others assumed the task `default`, a round that spans two blocks, and
an unfinished task. Storage nodes serve an aggregator only the rounds in progress, by design, so the runbook was wrong.

**Fix.** The name is checked, the report names the proposal, the replay is refused with `not_found` and `audit watch`
skips that task. The runbook has that member verify the auditor's bundle; read access is unchanged.

**Test.** `tests/cluster/test_audit_queries.py`, `tests/unit/monitor/test_past_changes.py`

**Cost.** None.
