# 760. A receipt can be older than its node's disk

**Found by** two models that tested the store and the public interfaces.

**Symptom.** Five disks were replaced one at a time while a submission waited, with a healthy status in between. `submit` printed "Saved" for an update with 4 of its 9 shards.

**Cause.** A receipt never expires, and repair covers only certified shards. A check before the record is sent would not help, because a pause can follow it.

**Fix.** After the commit, the sender asks each holder which shard it has (`ListShards`), and sends the missing ones again. A retry that finds its certificate does the same, and encodes the certified blob again. The update is saved once every holder has answered or, 1 s after `data_shards` have confirmed, without the others: those are failed holders of a certified blob, which repair sees. With fewer confirmations the call waits. Each aggregator does the same for a model after its round, and the holders pull what they lack. A resumed upload also drops the receipts of lost shards before it signs.

**What remains.** The ledger still accepts an old receipt. If the sender dies between that commit and its check, it was never told "saved", and its retry restores the shards; a model's holders need an aggregator that has not restarted since. Binding receipts to a counter on the ledger would need a record for each start of a node, since a node cannot recognize a disk from a backup.

**Tests.** `tests/cluster/test_stale_receipts.py`, `test_resumed_upload_replaces_the_receipts_of_lost_shards`.

**Cost.** One round trip to the holders before `submit` returns, and 1 s if one is silent. A retry fails with `unavailable` while the update is unreadable.
