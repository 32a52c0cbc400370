# 1307. A test's fault hit the cache instead of the shard

**Found by** a full run, in which `test_failed_write_gives_no_receipt[fsync-EIO]` got a receipt.

**Cause.** The test failed the node's next `fsync`, whatever its file. Since [1200](1200-every-start-voids-receipts.md), each start changes the config, so the node writes its cache of the head
in the background just as it becomes ready. That write took the fault, which a cache may ignore, and the shard was durable. Delaying that write until the fault reproduced the failure.

**Fix.** The fault applies only to files in `shards/`. No assertion or product code changed.
