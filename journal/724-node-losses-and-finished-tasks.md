# Proposals lowered the redundancy without a risk

**Found by** a model that tested the store of release 0.2.

**Symptom.** Lowering `parity_shards` together with a cap had no `RISK` line, although blobs then survived fewer node losses. Nor had the removal of nodes
that the blobs of a finished task needed.

**Cause.** The comparison of two codes had member and region losses only. A replaced code was recorded only if the round of `default` had it, or another
task was unfinished.

**Fix.** The comparison and the `RISK` line have node losses, which follow from the code and the missing shards. From version 3, a task's finish records
the code in force, and so does the upgrade. A code that version 2 has already dropped stays unknown until a proposal sets it again for one round.

**Test.** `tests/unit/ledger/test_draft_guards.py`, and `test_proposal_conflicts.py` for the upgrade.

**Cost.** A recorded code may have no blob, and then asks for a risk too many.
