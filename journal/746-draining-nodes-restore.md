# 746. A draining node never restored a shard

**Found by** a model that tested the store.

**Symptom.** One missing file on a draining node whose shards could not move got the node declared lost.

**Cause.** Only an active node restored in place, but the validators counted the shard against a draining one too.

**Fix.** A draining node restores its shards as an active one does.

**Test.** `test_draining_node_restores_a_shard_that_cannot_move`.

**Cost.** It can restore a shard that is about to move.
