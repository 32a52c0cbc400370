# 872. A new task ended the running trainers

**Found by** a model that tested the clients.

**How it showed.** Creating a task crashed every connector of `default` that reported metrics.

**Cause.** Each report checked again that a member of several tasks names one.

**Fix.** A participant that has passed that check at its start counts as naming its task.

**Test:** `test_running_member_reports_metrics_after_it_has_joined_a_second_task`.
