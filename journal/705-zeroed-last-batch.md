# 705. A vote log forgot a durable vote

**Found** by a model that read the journal, and reproduced by one that tested disk faults. A log whose last batch had
become zero was accepted.

**Cause.** That looks exactly like a write that a power loss tore, whose votes were never sent.

**Fix.** After each `fdatasync`, and before the vote is sent, the vote is also written to the file `last-vote`. A log
that lacks it is refused. This also detects an old `votes.log` in a current directory.

**Tests.** `test_durable_last_batch_that_has_become_zero_is_refused`. The test of torn writes now also restores
`last-vote`, since its power loss precedes that write.

**Cost and limits.** One unsynced write for each batch. If the power fails before the kernel writes that file, and the
last batch is then zeroed too, the log counts as an old one.
