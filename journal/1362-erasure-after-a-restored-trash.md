# 1362. An interrupted upload escaped an erasure after its return from the trash

**Found by** a model that tested the operator's tools, from the code.

**Symptom.** A node without its `owner` file restores its trash. The shard of an interrupted upload from before ledger version 3 then survived the update's erasure.

**Cause.** Such a file has no fingerprint, so only the trash's rule covered it. The collector never moves a file without a sender to the trash, because another chain may have certified it.

**Fix.** The trash's rule applies to every file without a fingerprint once its round has ended: it is erased if it is uncertified, and of the erased update's member and task, up to the erasure's round.

**Test.** `test_uploads_that_have_returned_from_the_trash_are_deleted`. It replaces a case that expected such a file to stay.
The same rule closes what [1220](1220-shard-files-name-their-fingerprint.md) left open, so that expected failure is now a normal test.

**Cost.** If a recovery has lost the block of another such update of that member, the erasure deletes its shards too.
