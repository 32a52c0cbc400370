# 902. A shard's only real copy was deleted on the holders' word

Revises [745](745-copies-of-former-holders.md).

**Found by** a model that read the journal and the manual.

**Symptom.** A node deleted a spare copy whose holder had proved nothing, once `data_shards` other holders confirmed theirs. A confirmation can be false.

**Cause.** That rule kept a lying holder from filling the disk and a correct repairer's upload limit, but it also applied with an almost empty disk.

**Fix.** The copy stays until its holder proves every byte, and no longer counts against its sender's limit. The old rule applies only while the node's
unassigned files exceed its remaining room for updates.

**What remains.** That last deletion. It loses a blob only with over `parity_shards` faulty holders. Without it, two colluders could fill every disk, or the node
would have to refuse repairs, and both need fewer faults.

**Test.** `test_unproven_copy_is_deleted_only_above_its_senders_limit_without_room_and_if_it_can_be_rebuilt`. Its three earlier cases now run without room.

**Cost.** Lying members can occupy up to half of a node's room for updates.
