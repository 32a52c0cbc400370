# 1325. A checksum for pending updates

**Found by** a model that read the integrations.

**Symptom.** A restarted script submitted its copy in `pending-updates` with a flipped bit, and the update was certified.

**Cause.** The copy had no checksum, and is written before the home has reserved a fingerprint.

**Fix.** Its card has the BLAKE3 hash of the weights, which each attempt verifies. A new process discards a damaged copy and trains again. A copy of release 0.2 has no hash.

**Test.** `test_damaged_pending_update_is_discarded`.

**Cost.** Each submission reads and hashes the update once more.
