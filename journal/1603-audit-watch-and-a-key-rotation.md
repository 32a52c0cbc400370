# 1603. `audit watch` exited during a rotation of its key

The same kind as 1614. **Found by** a model that tested that fix.

**Symptom.** With a paused validator, `keys rotate client` ended the watch with "the AUDIT signature is invalid".

**Cause.** The result was signed before the rotation committed, and every refusal was final.

**Fix.** After a refusal, the auditor signs again if its key on the ledger has changed.

**Test.** `test_audit_result_is_signed_again_after_a_concurrent_rotation`. **Cost.** None.
