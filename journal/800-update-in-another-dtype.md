# 800. An update was certified again in another dtype

**Found by** a model that tested the client.

**Symptom.** A task that started from the saved model of a bfloat16 task was float32. Three members submitted their adapters there too, and the two models gave the fourth member's update exactly. Nearly equal updates passed in any two tasks with one parent, unless a rollback had restored that parent.

**Cause.** A fingerprint covers the dtype, so the ledger cannot connect the two. The near-copy check ran only after a rollback.

**Fix.** A member of several tasks also looks up the fingerprints of the same values in the other dtypes. It compares the update with its own in every other task that has the parent, including a round that is still running.

**Tests.** `test_same_values_are_refused_in_a_task_with_another_dtype`, `test_near_copy_is_refused_in_each_task_with_the_same_parent`.

**Cost.** For a member of several tasks: up to two conversions and hashes of the update, and up to three queries (more in a consortium that release 0.1 founded). With a shared parent, it also downloads its other update.
