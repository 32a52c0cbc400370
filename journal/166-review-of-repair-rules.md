# A second reading of the repair and collection rules

The rules are those of journals 122 to 130. Each test below failed before its fix.

| Fault | Test, and what it got | Fix |
| --- | --- | --- |
| After 4 disk replacements for each slot, a shard for which no other member had a slot never moved again | `test_member_that_has_replaced_many_disks_takes_a_shard_for_which_no_other_has_a_slot`: the fifth move was refused | The limit is 32 while no member below 4 has a slot |
| With repairers and slots at only two members, one could refuse both, and the other could not use its own slot | `test_holder_moves_a_shard_to_its_own_member_if_the_repair_would_depend_on_one_other`: "may not move shard 0" | It may use it. A liar gains only a shard within its cap |
| A repair makes 8 attempts of at least 20 s each, and forgets a failed node after 30 s. By that arithmetic, a member with many stalling nodes gets every attempt | `test_member_whose_node_did_not_take_a_shard_is_tried_after_the_others`: the next target was the failed node's sibling | Members are ordered by their failures in that repair |
| A node never retried a damaged shard once all repairers called the blob invalid, even if they were one member's | `test_one_members_claim_of_an_invalid_encoding_is_retried`: `InvalidBlobError` | That takes two members |
| For up to one probe interval after a reinstatement, validators signed the new loss claim on the old probes | `test_probes_before_a_reinstatement_give_no_vote_against_the_reinstated_node`: a vote with `sequence=1` | A vote needs a failed check that began under its sequence |

## Rejected for the limit on moves

| Option | Fault |
| --- | --- |
| No limit for the only member with a slot | It could drain and reinstate its nodes forever |
| An exception only for a removed member's shards | A machine's replacement would still stall |

After 32, the owner reinstates the old holder, which then gets the shard rebuilt. `storage status` counts such a shard as pending, not as blocked.

## Left as it is

These come from reading the code.

- **A wiped disk while the repairers are down.** The other holders then have fewer than `data_shards` shards, and the node retries.
- **A spare copy that is the only real one.** It stays, unless its move never committed or its sender is above the limit, and
  `data_shards` other holders confirm theirs. Losing a blob that way takes more than `parity_shards` faulty holders. Requiring a parity
  check ([165](165-parity-checks.md)) would let a member with `parity_shards` shards fill the disk.
- **Two senders' blobs.** A member with `parity_shards` shards of both can block both repairs, and so get a node declared lost that really lacks
  them. Excluding that would never catch a member that withholds all its shards in a small consortium.

## The test of a sender that blocks a repair

Its setup now also refuses `RebuildShard`, and waits until the caches are empty. Its assertions and timing are the same. With
`REQUIRED_SENDER_COUNT = 1` it fails with "is already lost", so it still holds the rule.
