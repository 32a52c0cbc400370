# 764. The near-copy check passed whatever it could not read

**Found by** models that tested the client and governance.

**Symptom.** After a rollback, a near copy of an input was saved while the storage nodes restarted. So were one of an erased input, which revealed that input, and an input of release 0.1 from a home that had replaced a lost decryption key.

**Cause.** Every error of the earlier update's read meant "nothing to compare". A fingerprint of version 1 has no `is_disclosed`, so only that check refused its update.

**Fix.** The check waits for holders that are down. It skips only an update that is malformed, or of which more than `parity_shards` holders deny their shard or are declared lost. Where the genesis allows erasure, a home keeps a linear sketch of each update, 496 numbers, and compares those once the update is erased. A home that has neither the update nor its sketch is refused. The parent is read in the current task. A version 1 update counts as disclosed if its round has a model.

**What remains.** With `skip_checks`, the ledger certifies a version 1 update under its new fingerprint. It sees only hashes, and such a member could as well change one bit of any update.

**Tests.** `test_near_copy_of_an_erased_input_is_refused_and_new_training_is_saved`, `test_near_copy_check_waits_for_holders_that_are_down`, `test_home_that_cannot_open_its_earlier_input_is_refused`, `test_earlier_update_that_is_lost_for_good_blocks_no_submission`, `test_update_revoked_under_version_1_is_refused_even_on_its_own_parent`.

**Cost.** After a rollback, a member misses the restored model's round while its earlier update is unreadable but not lost, or if it lacks the key or the sketch; release 0.2 wrote none. With erasure allowed, each submission computes a sketch, and keeps 4 kB.
