# 761. Retries used up the quota of uncertified shards

**Found by** three models that tested the client, the store and the public interfaces.

**Symptom.** After some retries of `submit` during an outage, or 16 concurrent ones, every node answered `no_capacity` until the round ended, which it then could not.

**Cause.** Each process assigned shard indexes by its measured round trips, so each attempt stored other shards. A node takes 4 for each member.

**Fix.** The home remembers the round of its last upload. A repeated upload first waits for a quorum of validators, asks the nodes which shards they have, and sends nothing while those that answer and are not full cannot hold the blob. It offers each node the index that it has, and otherwise one that follows from the ranking. `no_capacity` is final only for such an upload. The quota is unchanged.

A model that reviewed this change and [762](762-reservation-after-the-upload.md) used up the quota with four different adapters, whose uploads failed on full disks. Kills do the same. A node cannot release those shards: a lying member could then certify an update that the aggregators have read and no auditor can. So the home keeps a copy of the second different update whose upload it repeats, and later calls of that round submit the copy, and report `conflict`. A home thus uploads at most three.

**Tests.** `test_crashes_during_the_uploads_of_many_adapters_do_not_lock_the_member_out`, `tests/unit/client/test_resumed_uploads.py`, `test_outage_neither_binds_the_member_nor_uses_up_its_quota`.

**Cost.** A repeated upload asks every active node first. A first one is unchanged. The copy is plaintext with mode 0600, until the next submission that succeeds.
