# 1242. A retired node needed one connection for each page of blobs

**Found by** a model that reviewed the store.

**Symptom.** After a validator's restart, a removed member's lost node was refused until its connections had searched up to its first shard:
1,000 connections on a year-old ledger (calculated).

**Cause.** Only the node's own connections advanced the search.

**Fix.** The validator finds the first shard of every retired node before it listens, in one pass. A background task finds the next one when that has moved.

**Tests.** `tests/unit/storage/test_retired_nodes.py`. `test_access_ends_with_the_last_shard` had expected the refusal, and now expects none.

**Cost and limits.** Once a member has been removed, each start reads the table of blobs a second time. If a node's next shard is pages away, it is refused
until the task gets there, at up to 100,000 blobs a second. Admitting it meanwhile would let a node without a shard read the ledger.
