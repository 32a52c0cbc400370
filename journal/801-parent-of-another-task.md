# 801. A parent's task was ignored if another was selected

**Found by** a model that tested the client.

**Symptom.** With `FEDVAULT_TASK=default`, an adapter whose parent came from a private task was saved in `default`, which had the same model and more readers.

**Cause.** `check_task_named` returned for any named task before it looked at the parent's.

**Fix.** A parent that names another task than the selected one is refused.

**Test.** `test_update_without_a_task_name_does_not_reach_the_readers_of_default`. **Cost.** The directory from which a task was created is no parent in that task; its `model get` gives one.
