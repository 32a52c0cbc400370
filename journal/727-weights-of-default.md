# New tasks got outdated weights

**Found by** a model that tested the ledger of release 0.2.

**Symptom.** After one change of the participants of `default`, `--weight` no longer reached new tasks, and `--add-role MEMBER trainer` was refused.

**Cause.** Once `default` lists its participants, a weight has two places. The ledger wrote one, and the drafts read the other. It also refused a weight
for a member outside the list, which a new trainer is.

**Fix.** The drafts read the list first. From version 3, the ledger keeps `Member.weight` equal to it, and sets that alone for a member outside it.

**Test.** `tests/unit/ledger/test_draft_guards.py`.

**Cost.** None.
