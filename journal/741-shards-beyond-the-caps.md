# 741. Lower caps moved no shard

**Found by** a model that tested the store.

**Symptom.** After a proposal lowered the caps from 6 to 4, `doctor` and `storage status` reported nothing, every blob kept 6 of 12 shards at one
member, and the loss of that member made all of them unreadable.

**Cause.** Only a shard on an inactive node could move, and the reports derived redundancy from the caps in force.

**Fix.** From ledger version 3, the holders that stay are the active ones that fit the caps, in shard order. Every other shard has to move, counts as
pending, and makes its blob degraded. A move's target is within the caps beside all other holders, so it displaces none, and the moves end.

**Test.** `test_shard_beyond_lowered_caps_is_reported_until_it_has_moved`, `test_lower_caps_move_the_shards_that_exceed_them`.

**Cost.** Lower caps cause repair traffic. A node scans its assignments at each start, and a scan of the blobs checks the caps of each.
