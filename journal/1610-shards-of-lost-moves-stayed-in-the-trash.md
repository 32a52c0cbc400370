# 1610. Blobs were unreadable after a recovery had lost their shards' moves

**Found by** a model that tested the operator's tools.

**Symptom.** Nodes were drained, and `validator recover` then lost the blocks with the moves. 3 of 37 blobs of surviving blocks were unreadable, although their shards were in the
former holders' trash, which is purged after a day.

**Cause.** The ledger assigned the shards to their former holders again, and a node restored its trash only if it had no `owner` file.

**Fix.** After each catch-up, a node moves back the trash's files that the ledger assigns to it and that it lacks. Restoring the whole trash was considered. That would keep every abandoned
upload for ever, and hide those without a fingerprint from an erasure ([1561](1561-erasure-deleted-shards-of-lost-blocks.md)).

**Test.** `test_shards_whose_moves_were_lost_return_from_the_trash`.

**Cost and limits.** A start lists the trash. A file that has already left the trash does not return, so the runbook restarts the nodes before then.
