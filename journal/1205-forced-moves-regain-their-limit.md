# 1205. A shard at the limit of forced moves never moved again

Revises [749](749-unrepairable-blobs.md).

**Found by** a model that read the journal and the manual.

**Symptom.** A shard stayed on its lost node once the only member with a slot had given up 32 times `member_cap` shards of that blob.

**Cause.** The limit was for the blob's lifetime. It cannot go: a member that declares and reinstates its nodes at will has the same history as one whose disks fail, and
would have all its shards moved for ever.

**Fix.** In version 3, the limit rises by one every 1,008 periods, which is a week of 10-minute rounds. A member that exceeds that rate delays a repair, and no longer blocks it.

**Test.** `test_limit_of_forced_moves_rises_with_time`. The delay stays a known issue. Its expected failure lets no time pass, and so has the same history as the test of the limit.

**Cost.** In a consortium where no other member has a slot, one can have its shards moved once more every 1,008 periods.
