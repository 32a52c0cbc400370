# A free slot of the repairer's member does not precede a former reader

**Found by** the model that fixed [1680](1680-refusals-of-an-outdated-move.md), when it reran the tester's script. The bug is open.

**Symptom.** With 5 members, a 2+4 code and two drains, a former reader still gets new data shards in 5 of 11 runs.

**Cause.** A receipt proves no transfer, so `find_excluded_members` forbids a move to the repairer's own member. If that member has the
only other free slot, the repairer selects the former reader, although a repairer of another member could use the slot. Five runs
with a temporary log made 17 offers to the former reader. All were of this kind, and none followed a failed upload or a penalty.

**Attempt.** The fix of 1680 removed only the offers after refusals. Two further changes were considered, and not built for lack of time to test them:

- Permit the move to the repairer's member. One member could then commit a move without data.
- Leave the blob to another member's repairer. The election would need a fallback for one that lies or has failed, or the repair stalls.

**Test.** `test_former_reader_gets_no_shard_that_the_repairers_member_could_take` is a strict expected failure.
