# 1305. An upload rejected every node that restarted during it

A regression of [1200](1200-every-start-voids-receipts.md). **Found by** a model that tested that fix.

**Symptom.** During a rolling restart of the nodes, a trainer on a slow link sent its shards to one node after another, and missed the round.

**Cause.** A receipt signs its node's count of starts, and the upload checked it against the config of its own start.

**Fix.** A receipt that seems invalid is checked again after a read barrier, for updates and for models. That alone did not pass the tester's script: the shards from before the restarts
were still sent again, 15.3 MB in all. So a holder now renews a voided receipt for a `StoreShard` without a body, after it has verified and synced its file again. The script then
passed with 12.0 MB, where the code before 1200 had sent 10.9.

**Tests.** `test_nodes_that_restart_during_an_upload_get_one_shard_each`, `test_holders_that_restart_before_the_commit_get_only_a_damaged_shard_again` and
`test_holder_that_voids_every_receipt_or_renews_none_is_replaced`.

**Cost.** Each forged receipt costs its receiver one barrier, or 5 s without a quorum. Lying holders can delay an upload by 5 s in all, and by one more refused record for each shard.
