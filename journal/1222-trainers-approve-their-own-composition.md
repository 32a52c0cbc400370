# 1222. Validators alone chose the trainers that approve a new reader

Revises [933](933-suspended-trainers-count.md).

**Found by** a model that read the journal of release 0.2.

**Symptom.** The validators took the trainer role away, added an auditor alone, and gave the role back. The trainers' later updates were open to it.
Replacing their admin keys, or admitting enough other trainers, did the same.

**Cause.** Only the new reader needed the trainers. The changes that decide who is asked did not.

**Fix.** From ledger version 3, a task with a trainer that lacks the validator role needs two thirds of its participants, with the suspended ones, for a new
participant, and for a change of such a trainer's participation, admin key or validator role. A suspension and a permanent removal need only the validators,
so trainers that are down or hostile block nothing for good. Of two participants one suffices, unless the proposal also widens access, so that a lost admin key can be replaced.

**Tests.** `tests/unit/ledger/test_changed_approvers.py`. Two tests of `test_roles.py` now have the trainers' approvals.

**Cost.** Such a consortium admits a trainer only with two thirds of its trainers. If over a third are down or have lost their admin keys, some must be removed first, and can
return only under another name.

**Open.** After a permanent removal, a new auditor reads the removed trainers' earlier updates. The ledger cannot tell a removed trainer that would refuse from one that
no longer exists, and auditors must be replaceable and able to replay every round, so no rule can prevent that. The rule also does not cover a trainer with the validator role,
which has its vote, or the participants of a finished task other than `default`, which the config no longer lists.
