# 1031. A returning validator discarded the log that it had reported

**Found by** a model that tested the core.

**Symptom.** A former validator with an empty disk passed the check of its readmission while a founder was down. It then
discarded its log, and the ledger halted.

**Cause.** It created an empty log because the validators refused its key, and reported `has_vote_log`. The ledger had a
restart record from its first term, which invalidates an empty log.

**Fix.** That of [1030](1030-newcomers-without-a-vote-log.md): refusals create no log, and a returning validator does
not count. Neither does a founder that returns with a rotated key.

**Test.** `test_admission_whose_quorum_needs_a_new_or_returning_validator_is_refused`.

**Cost.** A returning validator does not count even if it has kept its log.
