# 809. A second signal left an export's plaintext

**Found by** a model that tested the audits.

**Symptom.** In 3 of 32 runs of `audit export` that got two signals, decrypted updates stayed in a hidden directory.

**Cause.** The second signal interrupted the removal that the first had begun.

**Fix.** The removal of a temporary file or directory is completed before the signal takes effect.

**Test.** `test_signals_during_the_cleanup_leave_no_plaintext`. **Cost.** None.
