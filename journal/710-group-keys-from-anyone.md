# 710. Anyone could generate the first group keys

**Found** by a model that tested the runbooks. `found keys` ran in a directory with only the auditor's public file, and
every member approved the result.

**Cause.** The command used no private key and signed nothing.

**Fix.** `found keys` signs the proposal with the auditor's admin key, and `found approve` requires that signature.

**Tests.** `test_members_approve_only_group_keys_that_an_auditor_has_signed`.

**Cost and limits.** `found keys` needs the admin key. The merged genesis is unchanged, so an existing consortium cannot
check who generated its first keys.
