# 1223. Two copies of a home saved near copies in two tasks

Revises [964](964-simultaneous-near-copies.md).

**Found by** a model that tested the client.

**Symptom.** Each copy ran its check before the other's commit, so two tasks with one parent certified the same training.

**Cause.** Nothing ordered one copy's check after the other's certificate.

**Fix.** From version 3, the ledger keeps each member's latest certificate on a parent. If that is in another task, it refuses an update unless the signed request names its ledger index.
After that refusal, the client finds the index, compares the updates, and signs a `ComparedRequest`. So the later of two certificates always follows a comparison with the earlier one.

**Tests.** `tests/unit/ledger/test_compared_requests.py`, and the last three of `tests/cluster/test_updates_across_tasks.py`.

**Cost.** A new form of request, and one table row for each update while a consortium has several tasks. A member's update on a parent that it has used in another task is refused once, which the
validators log, and compared once more. A near copy that is refused this late has reserved its round, which the member then misses in that task.

**Open.** `skip_checks` names the index without comparing. Validators cannot read updates, so only the sender can detect a near copy before its certificate.
