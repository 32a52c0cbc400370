# 1342. A full or read-only node counted as room for a blob

Revises [1057](1057-early-reinstatement.md). **Found by** a model that tested the operator's tools.

**Symptom.** With one spare node, which was declared lost and had returned, no update was saved until its wait ended if another node answered but took no shard.

**Cause.** The probes for an early reinstatement tested only that a node is `ready`.

**Fix.** They request the disk check, and count no node that has a disk fault, is too full for an update's shard, or signs no receipts.
A lying node gains nothing, because it could already stay silent.

**Test.** `test_early_reinstatement.py` in `tests/unit/storage` and in `tests/cluster`.

**Cost.** While a declared node waits, each active node writes a test file in each probe interval. A node that reports no fault but refuses shards still counts as room.
