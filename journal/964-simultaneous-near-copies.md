# 964. Two simultaneous submissions saved near copies in two tasks

**Found by** a model that tested the client.

**Symptom.** Two tasks with the same parent certified the same training, so the difference of their models could reveal other inputs.

**Cause.** The check preceded the upload, and saw only certified updates.

**Fix.** If another task has the same parent, the client checks again after its upload, and reserves the round under the same file lock.
The check also reads an update that the home has reserved, and the ledger has not certified yet.

**Test.** Three cases of `tests/cluster/test_updates_across_tasks.py`.

**Cost.** A member of several tasks has one more query. With a shared parent it reads its earlier updates twice, and its submissions wait
for each other's check.

**Open.** Two copies of a home share no lock. Both pass if each checks before the other's commit, which no longer includes the time of an
upload. Closing that needs reservations across tasks at the validators, which was not tried.
