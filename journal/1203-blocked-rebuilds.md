# 1203. A member that blocked repairs got a correct node declared lost

Revises [903](903-liars-that-no-check-excludes.md).

**Found by** a model that read the journal and the manual.

**Symptom.** A member confirmed its shards of two senders' blobs, and refused them to the repair. A node that therefore could not restore its own was declared lost.

**Cause.** A challenge cannot tell a blocked repair from a node that does not restore its shards.

**Fix.** The repairers can. Each remembers for `lost_after_seconds`, and at least 300 s, that its latest rebuild of a shard has failed. For a blob that one member can block,
the node and the validators ask the other members' holders (`GetRebuildFailure`), and ignore the blob if one has failed. Its move would fail too.

I rejected the repairers' penalties by member, which cover blobs that were not tried yet: one unreadable blob would renew them for ever, and stop every declaration.

**What remains.** A blob that the node has not tried yet still counts. So a member that stalls many rebuilds, or sends many invalid encodings, can still get it declared.

**Tests.** `test_blobs_whose_repair_one_member_blocks_get_no_node_declared_lost`, `test_shards_whose_rebuild_one_member_blocks_cause_no_declaration`.

**Cost.** One more request. Where one member can block a repair, a lying holder can keep another member's node from being declared for a missing shard.
