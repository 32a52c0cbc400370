# 743. The repair reserve ignored the caps

**Found by** a model that tested the store.

**Symptom.** In a full store with regions of 6 and 14 nodes, 20 of a lost node's 103 shards were never rebuilt, while 14 nodes were over half empty.

**Cause.** The reserve counted every node without the blob as a target, although the region cap left two. Two members could also lower it with nodes
that have no disk.

**Fix.** `count_capped_nodes` finds the placement whose caps exclude the most nodes, and the reserve counts only the others. A member's nodes count
up to the median member's number, as in the placement.

**Test.** `test_count_of_capped_nodes_is_that_of_the_worst_placement` compares it with an exhaustive search.
`test_reserve_counts_only_the_nodes_that_the_region_cap_leaves`, `test_nodes_that_two_members_add_do_not_lower_the_reserve`.

**Cost.** That store reserves 33% instead of 10%. The reserve still assumes equal capacities.
