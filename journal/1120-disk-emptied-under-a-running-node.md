# 1120. A disk that was emptied under a running node kept its receipts

Revises [900](900-receipts-of-an-emptied-node.md).

**Found by** a model that tested the store.

**Symptom.** Six holders' disks were emptied while they ran, during one submission. Although they restarted, the ledger certified their old receipts, and the update was unreadable.

**Cause.** The running node restored shards into the unmarked directory. At the restart, only a directory without shards committed `empty_start`.

**Fix.** Every start without an owner marker commits the record. So does a running node, which checks every 2 seconds whether its marker has disappeared.

**What remains.** A running node notices only after that check, and only once per start. A loss of `shards/` alone keeps the marker, like a restored backup.

**Tests.** `test_marker_watcher.py`, and the two marker tests in `test_stale_receipts.py`.

**Cost.** Such a loss spends two of the node's 16 empty starts. A corrupt marker spends one, and so does each start that cannot write it.
