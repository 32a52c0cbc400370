# An erasure missed a copy that was certified while it was open

**Found by** three models that tested the audit, the store and whole histories of release 0.2.

**Symptom.** After a round without a model, the member submitted the same update again. The open erasure was then executed, and the copy stayed readable.

**Cause.** Only the draft searched for the update's certificates.

**Fix.** From version 3, the execution is refused while any round has the update stored. The ledger cannot erase the copy by itself, because storage nodes
have no history and delete only the blobs that the proposal names. A revocation prevents further copies, so the sender cannot repeat this.

**Test.** `tests/unit/ledger/test_erasures.py`.

**Cost.** Such a proposal must be made again.
