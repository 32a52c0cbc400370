# 1026. A suspension in the same proposal hid a new reader

Revises [1022](1022-suspended-trainers-that-aggregate.md). **Found by** a model that tested that change, which caused it.

**Symptom.** With `aggregators = "members"`, one proposal gave a trainer a server role and suspended it. A second reinstated it as an aggregator, and no trainer was asked.

**Cause.** The ledger compared the readers with the suspended trainers only if some were suspended before the proposal.

**Fix.** It also does so if some are suspended afterwards.

**Test:** `test_suspension_in_the_same_proposal_hides_no_new_reader`.

The same model found that an approver that cannot reach a healthy validator was told to start it. The refusal now names that cause too. It has no override, because it
cannot tell the two apart.
