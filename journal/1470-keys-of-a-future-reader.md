# 1470. The validators replaced the keys of a future reader

**Found by** a model that tested the participants' approvals.

**Symptom.** The participants approved the reinstatement of an auditor. The validators alone then replaced its keys, gave the last approval, and read a private task's updates.

**Cause.** Only an active auditor's keys needed the participants. A proposal names a new reader without its keys, and a key replacement did not outdate it.

**Fix.** In ledger version 3, a new admin or decryption key of a suspended auditor counts as a new reader. A proposal that makes a member a reader of updates is outdated once another has replaced
that member's admin, decryption or aggregator keys.

**Open.** The validators alone can replace the keys of a validator that reads no updates before the draft of the proposal that makes it an aggregator. Asking for every such key was considered, and
not implemented: the participants of any task could then block the recovery of every member's admin key, and the runbook of [1471](1471-lost-admin-key-in-a-task-of-two.md) depends on the exemption.

**Tests.** `test_new_key_of_a_suspended_auditor_needs_two_thirds_of_the_trainers`, `test_replaced_key_outdates_the_proposal_that_adds_its_aggregator`, and the simulator's action `auditor_key`.
`test_new_aggregator_has_no_admin_key_that_the_validators_alone_set` is expected to fail.

**Cost.** The recovery of a suspended auditor needs the trainers for its keys too. An outdated proposal must be repeated.
