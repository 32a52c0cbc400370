# 1121. A node's 17th empty start left it recovering

Revises [900](900-receipts-of-an-emptied-node.md).

**Found by** a model that tested the store.

**Symptom.** The node restored nothing for up to 72 periods, and `doctor` said only that it was not ready yet.

**Cause.** It repeated the refused `empty_start` before it served anything.

**Fix.** After a refusal, the node restores and serves its shards, and repeats the record in the background. Until that commits, it writes no marker and signs no receipt,
since it could not void that one either. `doctor` reports `server_recovering` with the cause.

**Tests.** `test_node_without_empty_starts_restores_its_shards_and_takes_no_new_ones`, `test_marker_watcher.py`.

**Cost.** Senders upload to the node before it refuses the receipt. Its earlier receipts stay valid until the refill, as before.
