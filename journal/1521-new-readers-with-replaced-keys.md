# 1521. Participants approved a reader by name after the validators had replaced its keys

Closes the open case of [1470](1470-keys-of-a-future-reader.md).

**Found by** a model that tested the participants' approvals (the aggregator), and another that tested the operator's tools (the auditor).

**Symptom.** The validators alone replaced the keys of a validator that read no updates, and the trainers later approved it as an aggregator. Likewise, they replaced the keys of a suspended auditor,
before or after the participants of a finished task approved its reinstatement, and read that task's updates.

**Cause.** A proposal has only the name of an existing organization that it makes a reader. The participants are not asked about a key that reads none of their updates yet, or only those of a finished task.

**Fix.** The history has the ledger index of the last proposal that replaced a key of each organization. A proposal that makes such an organization a reader or trainer of a task whose participants approve
must state that index as the risk `KeyReplacement`, which they sign. Every approval repeats the check, so a later replacement outdates the proposal. The replacement itself needs no more approvals than before,
so nobody can block the recovery of a lost key. An own edit neither sets nor clears the index: the first would be a veto, and the second would let the key's holder hide the replacement.

Repeating the keys in the proposal was considered. It would undo an own rotation since the draft, and would not tell the participants that the keys had been replaced.

**Tests.** `test_new_aggregator_has_no_key_that_the_validators_alone_set` and the following tests of its file, `test_approval_of_an_auditor_states_a_key_that_the_validators_alone_set`,
`test_participants_are_shown_that_a_proposal_replaced_the_keys_of_a_new_reader`, and the simulator's action `replaced_reader`.

**Cost.** A new change type in ledger version 3, and a field in the answer about the auditors' access. After a genuine recovery, each such proposal for that organization needs `--accept-risks`, also if the participants approved the replacement.

**Limits.** The ledger cannot tell a genuine replacement from a hostile one, so the participants still have to ask the organization, as they do for a new one. Version 2 recorded no replacement.
A new task whose readers `default` already has asks no participant, so they check `governance status` before they submit.
