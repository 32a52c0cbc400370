# 1411. New voters ended the approval of an auditor of version 2

Revises [1301](1301-a-reinstated-auditor-read-a-withheld-task.md).

**Found by** a model that tested that fix.

**Symptom.** After an upgrade from 0.2, the admission of a member ended the only auditor's access to a finished task. A suspension could also grant access that the participants had never approved.

**Cause.** Version 2 recorded no approval. The ledger derived one at each query, from the current voters.

**Fix.** The upgrade records its config, and the derivation uses only that config and the one of the finish. So only a new admission ends the approval.

**Test.** `test_later_voters_do_not_change_the_approval_of_an_auditor_of_version_2`.

**Cost.** One table row. If the voters changed between the finish and the upgrade, an auditor that joined after the finish still needs `--approve-auditor`.
