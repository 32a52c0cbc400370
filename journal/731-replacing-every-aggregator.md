# Replacing every aggregator stopped the round until an auditor acted

**Found by** a review of the group keys ([158](158-second-reading-of-the-group-keys.md)). A model that tested disk faults reproduced it in release 0.2.

**Symptom.** The new aggregators waited until an auditor ran `keys sync`.

**Cause.** They lacked the key of the round's updates and that of its parent. No other server has the first, and senders shared the second only after a
rollback.

**Fix.** From version 3, such a proposal ends an undecided round that has updates, and the members submit them again. A sender also shares the parent's
key if a reader has ever left and the parent has an earlier generation than the round.

A decided round still waits for `keys sync` or a rollback. Its inputs count as disclosed, so ending it would cost every member its update. So does a round
whose remaining aggregators of the earlier set are all down, which the ledger cannot know.

**Test.** `tests/cluster/test_readers.py`.

**Cost.** Once a reader has left, each submission has one more request, and a read barrier in the round after a rotation.
