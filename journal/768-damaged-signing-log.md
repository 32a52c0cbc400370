# 768. A damaged signing log gave a traceback or a false `conflict`

**Found by** a model that tested the trainers.

**Cause.** Nothing validated the file.

**Fix.** The file has a hash. A damaged one counts as absent and is replaced, as in a home from a backup: the validators' reservation still prevents a second request.

**Test.** `test_damaged_signing_log_is_replaced_and_the_validators_still_prevent_evidence`. **Cost.** None.
