# 936. A vote was forgotten after a power loss and a zeroed batch

**Found by** the model that fixed [705](705-zeroed-last-batch.md).

**Symptom.** After a power loss, `last-vote` could have an earlier vote, so a log whose last batch had become zero was accepted.

**Cause.** That file was never synced, its write errors were ignored, and a vote that was first sent after a restart never reached it.

**Fix.** It is synced before each vote is sent, also after a load, and a failed write stops the validator.

**Test.** `test_zeroed_last_batch_is_refused_after_a_power_loss`. The test of compaction now counts two syncs for each batch.

**Cost.** A second `fdatasync` for each batch of votes. The published round times precede it.

**A home from before its first log.** With an empty disk, such a home creates an empty log again. That is the validator's own earlier log, so it is the old vote log of promise 9, and no further bug: the validator discards it once the ledger has a restart record of its key or a peer shows one of its votes, and until then it counts among the f.

**Still open.** A running validator reads a row whose write its disk has dropped as absent or old, until its next start. Promise 1 assumes that `fsync` is durable, and an answer about history needs f + 1 validators, so no client gets a wrong one. A check of single reads would need a second copy of each row's checksum in memory, which grows without bound.
