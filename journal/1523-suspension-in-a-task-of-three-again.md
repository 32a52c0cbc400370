# 1523. A second design for a suspension in a task of three

Continues [1413](1413-participants-of-a-small-task-block-a-suspension.md), which stays open.

**Design.** Keep `min_updates` at 3 while the task is paused, so that the suspension adds no exposure, and ask the participants when the task resumes. That answers the objection about a round that opens
during the pause.

**Why it was not implemented.** The exposure is also what keeps the validators from shrinking the set of approvers. With two active participants that have the validator role, one suffices for the other's
new admin key ([1471](1471-lost-admin-key-in-a-task-of-two.md)). So the validators and one participant of three could suspend the second, replace the key of the third, and then approve any reader. Preventing that
needs suspended validators to count in every tally, and a config whose `min_updates` exceeds its active trainers. Both change rules on which every task depends, and neither covers a removal.
The design was only compared with the rules; no code was written.
