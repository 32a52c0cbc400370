# 1201. False confirmations got a shard's only real copy deleted

Revises [902](902-unproven-copies-stay.md).

**Found by** a model that read the journal and the manual.

**Symptom.** A spare copy went to the trash although its holder proved nothing, and the blob could not be rebuilt without it.

**Cause.** For an uncommitted move, or above a sender's limit, `data_shards` confirmations sufficed. A node that keeps only the hash table can confirm.

**Fix.** The other holders must also pass a [parity check](165-parity-checks.md). At least `data_shards` of them must pass, and more than `parity_shards`, because liars that
all answer for zeros pass a group of their own. A copy that stays for this reason no longer counts against its sender, so one member's invalid blobs cannot stop
the correct repairers. Only its latest generation stays, so voided moves add no further files.

**Limits.** Holders can pass, and discard their shards afterwards ([1204](1204-two-faults-that-no-check-excludes.md)).

**Tests.** `test_only_real_copy_is_kept_when_its_sender_exceeds_its_limit`, `test_only_the_latest_copy_of_an_unproven_shard_is_kept`.

**Cost.** A parity check for each such deletion. With 40 members, one can make a node keep one more shard each round, 1.73 GB a day by calculation. With one parity or one
data shard, only the holder's own proof deletes a copy.
