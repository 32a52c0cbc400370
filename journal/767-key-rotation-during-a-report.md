# 767. A key rotation failed `report_metrics`

**Found by** a model that tested the trainers.

**Symptom.** The call ended with `unauthorized`, also if its report had committed.

**Cause.** It signed once, and the ledger checks the signature before it looks for a duplicate.

**Fix.** After a refusal it looks for its report, and otherwise signs again if the key has changed.

**Test.** `test_submit_key_changes_during_a_report_of_metrics`. **Cost.** None.
