# 1471. The runbook for a lost admin key needed that key in a task of two

**Found by** a model that tested the participants' approvals.

**Symptom.** A new admin key of a participant that aggregates stayed at 1 of 2 approvals. So did one proposal that reinstated a participant and replaced its keys.

**Cause.** Both widen who can read, which needs two thirds of the participants, and so both of two.

**Fix.** The runbook has the member stop reading updates before the replacement, and reinstates it in a proposal of its own. The rule is unchanged: with a threshold of 1, the validators and one
participant could take over a reader's admin key in one proposal.

**Open.** The only aggregator cannot be removed, and a second one needs both participants.

**Tests.** `test_other_participant_of_two_approves_a_new_admin_key_once_its_owner_reads_no_updates` follows the runbook's tallies. `test_only_aggregator_in_a_task_of_two_replaces_its_lost_admin_key` is
expected to fail.

**Cost.** Two more proposals, and one aggregator fewer between them.
