# 803. A member was not told of a revocation before the close

**Found by** a model that tested the client.

**Symptom.** A proposal revoked an update, the round got a model, and `Model.outcomes` was empty.

**Cause.** The outcome came from the manifest, which omits such an update.

**Fix.** A trainer that a manifest does not list reads the round, if the ledger has any revocation. The latest model also reports a revocation in the current round.

**Test.** `test_update_that_a_proposal_revoked_before_the_close_is_reported`. **Cost.** Up to two more requests for a model without the member's update.
