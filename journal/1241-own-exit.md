# 1241. The last approval of a member's own exit failed although it executed

Closes what [935](935-last-approval-without-a-quorum.md) left open. **Found by** the model that wrote that entry.

**Symptom.** `governance approve` ended with `unauthorized` if it suspended or removed the approver.

**Cause.** The execution ends the member's access before the reply, and the refusal did not say which proposal had caused it.

**Fix.** The refusal of such a key names the proposal's digest and the ledger index of its execution. If more than f validators name the approved
proposal, the command reports it as executed. That is the trust of any query. The member regains no access.

**Tests.** `tests/cluster/test_own_exit.py`, and `test_refusal_reports_an_execution_only_if_a_correct_validator_names_its_proposal`.

**Cost and limits.** A former member learns one digest and one index, but not which group keys are due. A repeated `approve` is refused like its other commands.
