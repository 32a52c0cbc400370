# 1410. Validators alone replaced a trainer's other keys

Revises [1222](1222-trainers-approve-their-own-composition.md).

**Found by** a model that tested that fix.

**Symptom.** The validators replaced the submit, client and decryption keys of two of three trainers. The new holder read the private task's models, and computed the third trainer's update.

**Cause.** The rule compared only the admin key, and the rule for a private task's readers only names.

**Fix.** Any new key of a trainer without the validator role needs two thirds of its tasks' participants. That includes a server's key, because servers grant some rights to a whole organization.
In a task whose listed participants are not the voters, so does a new admin, submit, client or decryption key of a participant with the validator role. Disabling a submit key needs only the validators.

**Tests.** `tests/unit/ledger/test_changed_approvers.py`.

**Cost.** Such a trainer recovers from a lost home only with the other participants' approvals. Its own admin key still replaces every key alone.

**Open.** As in 1222, the validators alone can suspend trainers with the validator role, which then do not count, and change the keys of a finished task's participants.
