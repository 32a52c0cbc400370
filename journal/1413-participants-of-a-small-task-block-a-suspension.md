# 1413. The participants of a small task can block a suspension

**Found by** a model that tested the fix of [1222](1222-trainers-approve-their-own-composition.md).

**Symptom.** In a task of three, a suspension or removal stayed open without two participants' approvals. In a task of two, it needs the target's own.

**Cause.** Fewer than three inputs expose updates, and an exposure needs two thirds of the participants from before the proposal, also if the task is paused.

**Open.** The validators alone can finish the task in the same proposal. Asking for the exposure only when the task resumes was considered, and not implemented: the validators could then suspend or
remove all participants but a colluding one, which would approve a new reader of the others' updates. A round that opens during the pause would also keep the lower `min_updates`.

**Test.** `test_validators_alone_suspend_a_participant_of_a_task_of_three`, which is expected to fail.
