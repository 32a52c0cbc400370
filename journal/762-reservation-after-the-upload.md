# 762. A failed upload bound the member to its adapter

**Found by** a model that read the journal; one that tested the trainers reproduced it.

**Symptom.** Two of four submissions timed out in a storage outage. The restarted jobs' new adapters got `conflict`, and the round stayed open. Likewise, a member that revoked an update while it uploaded that update again got `replay` for it, and `conflict` for any other.

**Cause.** The home and the validators reserved the round before the upload. Releasing a reservation is unsafe, because a signed request may exist.

**Fix.** The round is reserved after the upload, which needs only an authorization, and that is no evidence. Beside the upload, a dry run shows that a quorum answers and has no other fingerprint. A repeated update is checked for a revocation again before the reservation. The home's record now has the statement and the holders, so a later call with another adapter reads the reserved update back, submits it, and only then reports `conflict`. It refuses one whose parent is no longer the round's. A model that reviewed this found that call retrying for ever if the holders had lost the update. The home now releases such a record, and the validators' reservation decides, as for a home from a backup.

**What remains.** A revocation between the reservation and the commit leaves the member without an update, as one just after the commit does. A member misses the round if it loses its home in that interval, or both its adapter and the shards.

**Tests.** `test_reserved_update_that_is_lost_yields_the_round_unless_its_request_may_be_signed`, `test_outage_neither_binds_the_member_nor_uses_up_its_quota`, `test_next_call_completes_the_update_of_a_crashed_one`, `test_revocation_during_the_upload_leaves_the_round_to_another_update`.

**Cost.** An fsync in the home, and a round trip to the validators with their fsync, now follow the upload instead of overlapping it. Each validator gets one more request for each update.
