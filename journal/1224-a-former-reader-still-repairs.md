# 1224. A former reader still repairs

Follows [128](128-who-may-repair.md).

**Found by** a model that read the journal and the manual.

**Symptom.** A former reader is a repairer, and so reads the whole ciphertext, if the other active holders could all fail within the blob's tolerance.

**Attempt.** `select_repairers` took suspended and removed holders that never had the key before any former reader. That excluded the former reader in the case of
`test_former_reader_repairs_no_update_that_it_can_decrypt`. But `check_repairer` then accepted a suspended member's moves, which it refuses now. A receipt proves no transfer,
so a suspension would no longer stop two colluders from moving a shard without data. That trades a disclosure for a loss, so the change was discarded.

It also left the larger case as it was. After `update_readers` goes from `members` to `auditors`, every holder is a former reader, so no choice among holders helps.

**Open.** Only a repair in which nobody sees `data_shards` shards closes this, such as the masked terms of 128. That protocol was not built.
