# 1609. A revocation after a round without a close counts as one before the close

**Found by** a model that checked a record of clients' requests against the promises.

**Symptom.** A rollback ends an open round, and a member then revokes its update. Its outcome changes from `rolled_back` to `revoked`, and the revocation cannot be annulled. No model is affected.

**Cause.** `RoundState.get_input_set` ignores `end_index`. The outcome and the ledger's rule for annulments use it.

**Open.** No fix was tried: it changes a ledger rule, and no time remained to test that.

**Test.** The expected failure `test_revocation_after_a_rollback_of_an_open_round_counts_as_a_later_one`.
