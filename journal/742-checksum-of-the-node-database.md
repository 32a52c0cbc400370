# 742. Undetected damage in a node's database

**Found by** models that tested the store, the public interfaces and disk faults.

**Symptom.** One flipped bit in `assignments.sqlite` stopped the scrub for good, crashed the node at each start, or left an intact shard damaged. A
zeroed index page made a ready node refuse every upload. A lost page write hid shards from the scrub.

**Cause.** Rows had no checksum, and the exception of a request's handler did not reach the code that derives the database again.

**Fix.** Temporary triggers keep the sum of every row's CRC-32 in the same transaction. Unlike a checksum in each row, the sum also shows a missing
or outdated row. The node compares it, and runs SQLite's integrity check, at each start, after each inventory, before a requested scrub, and after
any unexpected exception. Handlers forward corruption. The file keeps its format version: a database of 0.1 or 0.2 gets its first sum when it is
opened, so that sum covers damage that it already had.

**Test.** `tests/unit/storage/test_database_checksum.py`, `test_empty_old_and_corrupt_disks_are_restored`.

**Cost.** With a year's 189,000 rows, the check takes 1.1 s of CPU time at each start. A later one blocks the node for 0.04 s while it copies the
35 MB to memory.

**Review.** A model that tested this fix found two fields of the file's header that still stopped the node. A flipped write version now counts as
corruption (`test_header_that_forbids_writes_counts_as_corruption`). A flipped format version still ends the node with status 2 and the file's name,
because it looks like a later release's file.
