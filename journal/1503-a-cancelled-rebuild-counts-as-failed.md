# 1503. A cancelled rebuild counts as the repairer's failure

Revises [1203](1203-blocked-rebuilds.md). The bug is open.

**Found by** a model that read the code.

**Symptom.** In a cluster of 4 members with the code 6+2, a holder's key asked each repairer to rebuild its shards, and cancelled each request after 2 ms.
`MissingShards`, which the validators use, then justified no declaration of that holder. With completed requests it did. So a holder that lies, or whose
connections end during every rebuild, can lack shards without being declared lost. That needs a blob whose repair one other member can block.

**Cause.** A repairer records a cancellation as a failure, because a source that stalls ends the rebuild that way: the holder's timeout expires.

| Rejected, on paper | Reason |
| --- | --- |
| Ignore cancellations | A member that stalls rebuilds would again get a correct node declared lost. |
| Count only a late cancellation | A liar can queue behind its own unread reply, and cancel as late as it likes. |
| Finish the rebuild, and record its outcome | A slow source can let it succeed after the holder's timeout, so a correct holder would be declared. It also holds the member's lock while its other requests expire. |

No fix was built. A liar can already avoid its declaration by having its shard only for a challenge.

**Test.** `test_rebuild_that_its_holder_cancels_is_no_failure_of_the_repairer` is expected to fail.
