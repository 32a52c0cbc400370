# 902. A shard's only real copy was deleted on the holders' word

Revises [745](745-copies-of-former-holders.md).

**Found by** a model that read the journal and the manual.

**Symptom.** A node deleted a spare copy whose holder had proved nothing, once `data_shards` other holders confirmed theirs. A confirmation can be false.

**Cause.** That rule keeps a lying holder from filling the disk. It applied above a sender's limit of 64 files, and to every copy of a move that never committed.

**Fix.** The copy of such a move now also stays until its holder proves every byte, up to that limit.

**A failed attempt.** The commit "Keep an unproven spare copy while the node has room for it" also kept the copies above the limit, and no longer counted them
against their sender. By reading, one member could then occupy half of every node's room for updates, by draining and reinstating its nodes and proving nothing;
`docs/limits.md` promises 3.08 GB. If the copies still count, it exhausts the correct repairers' limits instead, and stops all repair. Each needs one liar, whereas the
deletion loses a blob only with over `parity_shards` faulty holders. So the deletion above the limit stays.

**Test.** `test_file_of_an_unreachable_generation_is_kept_until_the_holder_proves_its_shard`.

**Cost.** Up to 64 more retained files for each sender.
