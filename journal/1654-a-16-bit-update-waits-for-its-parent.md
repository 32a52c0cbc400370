# 1654. A 16-bit update waits for its parent

Continues [1566](1566-rounded-parent-in-a-float32-task.md). **Found by** a model that tested that fix. The bug is open.

**Symptom.** A trained adapter with 16-bit values that is submitted by round number times out while the parent is unreadable. With `parent=`, it is saved.

**Cause.** The client downloads the parent to check that the adapter is more than its rounding. 1566 extended that from 16-bit tasks to float32 ones.

**Considered.** Undoing 1566, or skipping the check if the read fails, certifies an untrained adapter again, which is worse than a delay with a workaround. Neither was implemented.

**Test.** The expected failure `test_16_bit_update_is_saved_by_round_number_while_the_parents_holders_are_down`.
