# 744. Two repairs that never started

**Found by** models that tested the store and disk faults.

**Symptom.** A blob whose holders were all lost, and ran again, was never repaired. After a change from 2+2 to 4+2 on seven nodes, a second dead node
was never declared lost, although every old blob had room.

**Cause.** Only holders that are not lost could repair. A declaration had to leave room for today's code.

**Fix.** From ledger version 3, lost holders repair a blob that has no other, and a declaration must leave room for the narrowest stored code.

**Test.** `test_lost_holder_repairs_only_a_blob_without_another_holder`, `test_dead_node_is_declared_lost_while_only_an_earlier_code_fits`.

**Cost.** A consortium that has widened its code can have too few active nodes for new updates after an outage, until the declared nodes' wait has
ended.

**Review.** A model that tested this fix stopped 6 of 14 nodes after a change from 2+4 to 8+4. Nothing was saved for 34 s after all had returned. So
a node that the validators have declared now has no wait while no new blob fits, which removes that cost, and a node's own declaration again needs
room for the code in force. A removed member's lost nodes also repair, if every holder is lost and their shards suffice.
`test_declared_node_returns_without_a_wait_while_the_code_in_force_does_not_fit` and
`test_lost_nodes_of_removed_members_repair_if_their_shards_suffice_and_all_holders_are_lost` show both.
