# 961. `skip_checks` repeated an update of release 0.1

**Found by** a model that tested governance.

**Symptom.** With `skip_checks`, a member's used or revoked update of 0.1 was certified again under its version 2 fingerprint.

**Cause.** The option leaves replays to the ledger, which sees only hashes and cannot connect the two fingerprints.

**Fix.** The client checks the version 1 fingerprint with `skip_checks` too. A modified client can omit that, as it can change one bit
of any update ([960](960-copies-of-another-members-update.md)).

**Test.** `test_revoked_update_of_version_1_is_refused_with_skip_checks`. `test_round_repeated_after_a_rollback_to_version_1_gives_the_same_bytes`
asserts the refusal of a used one, and then disables the check to keep its other assertions. **Cost.** One query, in a consortium that 0.1 founded.
