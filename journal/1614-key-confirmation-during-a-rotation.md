# 1614. `keys sync --watch` exited if its confirmation raced a rotation

**Found by** a model that tested the operator's tools.

**Symptom.** The command ended with `replay` or `unauthorized` if one of the auditor's keys was rotated between its read and the commit of its confirmation.

**Cause.** A confirmation names the sequence number of the auditor's entry, and every refusal was treated as final.

**Fix.** If the entry has changed after a refusal, the auditor checks its keys again, and signs for the new entry.

**Test.** `test_key_confirmation_is_repeated_after_a_concurrent_rotation`.
