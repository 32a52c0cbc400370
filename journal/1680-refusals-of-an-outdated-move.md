# Refusals of an outdated move gave a former reader shards

**Found by** a model that reran the earlier testers' scripts.

**Symptom.** With 5 members, a 2+4 code and two simultaneous drains, a former aggregator's nodes received new data shards of
1 to 3 of 100 updates in 5 of 5 runs. No server had failed.

**Cause.** This is one of two causes. In the logs of six runs, 107 of 113 failed uploads were refused with "may not move shard_index=...", which a node answers
if the validators' entry contradicts the move, as it does once another repairer has moved a shard. The other 6 went to a node that
had begun to drain. The repairer counted all of them as failures of the recipients' members. Failures rank before `former_readers`,
and the `failed_upload` penalty also applies to other blobs. The code of the ranking, the election and the admission had not
changed since 61fff11, so the rates of 1 in 4 and 5 in 5 runs on two later commits probably differ by timing.

**Fix.** After a failed upload, `Relocator.relocate` brings its replica up to a read barrier. If the blob's entry has changed, the
attempt ends without a failure count or a `failed_upload` penalty. The failure of a node that is no longer active does not lower
the rank of its member's other nodes in that attempt. Neither rule trusts the refusal: an entry changes only when a shard
moves, and a member that refuses a current move is ranked and penalized as before.

**Tests.** `test_refusal_of_an_outdated_move_sends_no_shard_to_a_former_reader` and
`test_refusal_by_a_draining_node_sends_no_shard_to_a_former_reader` fail without the fix.
`test_member_that_refuses_a_current_move_costs_one_upload` passes with and without it. The tester's script still fails in 5 of 11 runs,
for [a second cause](1681-a-free-slot-of-the-repairers-member.md).

**Cost.** One read barrier after each batch of uploads with a failure. Without a quorum it takes 5 s, and the failure then counts.
