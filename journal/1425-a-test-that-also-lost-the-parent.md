# 1425. A test that also lost the parent

**Found by** a model that ran the tests of near copies. `test_earlier_update_that_is_lost_for_good_blocks_no_submission` timed out intermittently.

**Cause.** It emptied five holders of the earlier update. With some placements, they also had five shards of the parent, which the comparison reads.

**Fix.** The test deletes only the update's five shards. Its assertion and timeout are unchanged.
