# 1563. A damaged pending update of release 0.2 was certified

Revises [1325](1325-a-checksum-for-pending-updates.md).

**Found by** a model that read the limit in that entry, and reproduced by another on a local cluster.

**Symptom.** A script that restarted after the upgrade submitted a copy in `pending-updates` with a flipped bit, and it became an input of the model.

**Cause.** A copy without a checksum counted as intact. So did one whose card was missing, or damaged in the checksum's label.

**Fix.** Such a copy is discarded, and the script trains again, unless the home has reserved the round. A home reserves before it signs, so the discarded copy cannot conflict.
With a reservation, only the reserved fingerprint can be submitted, which verifies the copy.

**Tests.** `test_unsigned_pending_update_of_release_0_2_is_discarded`, and `test_signed_pending_update_of_release_0_2_is_submitted` for the unchanged case.

**Cost.** At most one round's training, once.
