# 1022. Suspended trainers that aggregate could not be reinstated

Revises [933](933-suspended-trainers-count.md). **Found by** a model that tested that change, which caused it.

**Symptom.** With `aggregators = "members"` and over a third of the trainers suspended, a plain `--reinstate` waited for the approvals of the suspended ones.

**Cause.** The comparison reinstated the trainers without appointing them as aggregators, so the proposal's appointment counted as a new reader.

**Fix.** It appoints them, as a real reinstatement does.

**Test:** `test_suspended_trainers_that_aggregate_are_reinstated_without_their_approval`.
