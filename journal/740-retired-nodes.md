# 740. A removed member's lost nodes could never serve again

**Found by** models that tested the store and the runbooks.

**Symptom.** A member was removed while its machines were off, and the validators declared its nodes lost. Started again, they stayed `recovering`,
and blobs with 13 of 14 intact shards stayed unreadable.

**Cause.** The config dropped the identity of such a node, and a node serves only after a read barrier.

**Fix.** A validator admits the node exactly while the table of blobs names it as a holder. The node never gains a shard, so one cursor for each node
suffices. Other nodes accept only its reads and uploads for a move, and check each against the blob's entry. Keeping the identity for ever would have
been one line, but a consortium could then never cut off the stolen keys of a member that it has removed.

**Test.** `test_lost_nodes_of_removed_members_repair_their_blobs_and_then_lose_their_access`, `test_access_ends_with_the_last_shard`.

**Cost.** Such a node's key reads the ledger until its last shard has moved, and can always ask a storage node for its status. A validator reads the
table of blobs once for each such key that connects, a page for each request.
