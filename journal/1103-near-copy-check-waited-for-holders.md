# 1103. The near-copy check waited for holders that were down

**Found by** a model that tested the end of decided rounds, and submissions to two tasks.

**Symptom.** After holders that were down had ended a decided round, its trainers waited for the same holders, so the next round
never closed. An unreadable upload without a certificate also blocked its member's independent update for another task.

**Cause.** The check read the member's earlier update from the store, and waited until it was readable or lost for good.

**Fix.** A home now keeps the sketch of each update before it signs, not only with `allow_erasure`. The check uses the sketch if
the read fails, so it still refuses a near copy.

**Test.** `test_near_copy_check_uses_the_sketch_while_holders_are_down`, and
`test_unreadable_update_without_a_certificate_blocks_only_its_near_copy`.

**Cost.** A file of 4 kB for each update, and 0.08 s of CPU time for 15 million elements.

## What stays open

A home that lacks the sketch still waits: another copy of the home, or one whose update release 0.2 submitted. Without the values
it cannot tell new training from a near copy, which would reveal other members' updates.
