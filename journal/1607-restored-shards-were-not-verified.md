# 1607. Restored shards were no sources for their own repair

Revises [1601](1601-a-corrupt-file-from-the-trash.md). **Found by** a model that tested that fix.

**Symptom.** A blob whose last k shards came from the trash stayed without redundancy, and counted as unreadable.

**Cause.** The files were marked as damaged until the scrub reached them, and a repairer does not read its own marked shard.

**Fix.** The continuous scrub verifies restored files first. After another restart before that, they wait for their turn or for `storage scrub`.

**Test.** `test_shards_whose_moves_were_lost_return_from_the_trash[False-False]`. **Cost.** One read of each restored file.
