# 902. Two failed attempts to keep every unproven copy

**Found by** a model that read the journal and the manual. The bug stays open.

A node deletes a spare copy whose holder has proved nothing once `data_shards` other holders confirm theirs, if its move never committed or its sender has over 64 files there.
A confirmation can be false. The deletion loses a blob only with over `parity_shards` faulty holders.

**"Keep an unproven spare copy while the node has room for it"** no longer counted such copies against their sender. By reading, one member could then occupy half of every node's
room for updates, by draining and reinstating its nodes and proving nothing; `docs/limits.md` promises 3.08 GB. If the copies still count, it exhausts the correct
repairers' limits instead, and stops all repair. Each needs only one liar.

**"Keep unproven copies only up to their sender's limit"** kept those of uncommitted moves below the limit. `test_shard_is_collected_if_its_relocation_never_commits` then failed: it
requires that their collection does not depend on the node whose owner voided the moves. Both commits were reverted.
