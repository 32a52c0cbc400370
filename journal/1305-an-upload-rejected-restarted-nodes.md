# 1305. An upload rejected every node that restarted during it

A regression of [1200](1200-every-start-voids-receipts.md). **Found by** a model that tested that fix.

**Symptom.** During a rolling restart of the nodes, a trainer on a slow link sent its shards to one node after another, and missed the round.

**Cause.** A receipt signs its node's count of starts, and the upload checked it against the config of its own start.

**Fix.** A receipt that seems invalid is checked again after a read barrier, for updates and for models.

**Test.** `test_nodes_that_restart_during_an_upload_get_one_shard_each`. **Cost.** Each forged receipt costs its receiver one barrier, or 5 s without a quorum.
