# 1615. The validators replaced the keys of an approved future participant

**Found by** a model that tested the operator's tools, before [1521](1521-new-readers-with-replaced-keys.md).

**Symptom.** The participants of a private task approved a new participant. The validators then replaced its keys, completed the admission, and read the task's models.

**Cause.** A key replacement outdated a proposal only for a reader of updates.

**Fix.** 1521 covers it: the last approval is refused, because the proposal does not state the replacement.

**Test.** `test_participants_approvals_admit_no_member_whose_keys_were_replaced_afterwards`.
