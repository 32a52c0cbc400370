# 1561. An erasure deleted the shards of another update, whose block a recovery had lost

Revises [1362](1362-erasure-after-a-restored-trash.md).

**Found by** a model that read the cost in that entry, and reproduced by another on a local cluster.

**Symptom.** `validator recover --absent` lost round 2, whose updates had been reported as saved. The nodes kept their shards, as the runbook says. The erasure of a member's update
of round 1 then deleted that member's shards of the lost round, without a day in the trash. This needs files from before ledger version 3; the test clears the headers' fingerprints.

**Cause.** A file without a fingerprint was erased if it was uncertified and of that member and task. The collector keeps such a file if the database records no upload of it, because
a lost block may have certified it. The erasure ignored that rule.

**Fix.** Outside the trash, a file with neither a fingerprint nor a sender stays. The node logs its path, once for each erasure and start, so that the operator can delete it.

**Test.** `test_erasure_of_another_update_keeps_the_lost_rounds_shards_without_fingerprints`. Two unit tests that expected the deletion now expect the file and the warning.

**Cost.** The gap of [1220](1220-shard-files-name-their-fingerprint.md) and 1362 is open again: such a file can be an interrupted upload of the erased update. It is an expected failure.
A node cannot tell the two apart. The file is ciphertext under a key that the node lacks, and the ledger has no record of a chain that it has lost. Keeping is the error that can be undone.
