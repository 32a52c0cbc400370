# 782. Stopping the key-sync unit

**Found by** a model that checked the code's assumptions about its environment.

**Symptom.** `keys sync --watch` exits with 130 on SIGTERM, which systemd counts as a failure of `fedvault-key-sync.service`.

**Cause.** Only the audit's unit had `SuccessExitStatus=130`.

**Fix.** Both units have it. No systemd was run.

**Test.** `test_stopping_a_watch_is_no_failure_of_its_unit`. **Cost.** None.
