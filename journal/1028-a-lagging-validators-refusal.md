# 1028. A lagging validator's refusal was final for `list_records`

**Found by** the history checker, with seed 70202.

**Symptom.** A new auditor listed the records of one validator that was not ready, and got `unauthorized`, although the message said that it might lack the latest blocks.

**Cause.** Only calls that ask several validators treated that refusal as temporary.

**Fix.** This call raises `UnavailableError` for it.

**Test:** `test_refusal_of_a_lagging_validator_is_not_final`.
