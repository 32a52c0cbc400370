# 1052. A full spill disk logged unawaited task errors

**Found by** a model that filled the aggregators' disks.

**Symptom.** Beside the warning about the disk, each retry logged "a task failed, and no caller awaits it".

**Cause.** Concurrent windows failed with the same `OSError`. The first cancelled the others, whose errors then counted as unexpected.

**Fix.** Within a worker's read the error is a `FedvaultError`, and the read raises one `OSError`, which never counts towards an exclusion.

**Test.** `test_failure_of_the_spill_disk_is_raised_once`. **Cost.** None.
