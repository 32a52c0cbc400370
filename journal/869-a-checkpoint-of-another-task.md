# 869. A checkpoint of another task

**Found by** a model that tested the clients.

**How it showed.** After a finished task's rollback, a script resumed in the successor task. Its first update had a cosine of 0.93 with the revoked one.

**Cause.** A checkpoint had a round's number but no task, and the successor has no rollback.

**Fix.** It names its consortium and task. Those of another give neither training nor optimizer state.

**Test:** `test_checkpoint_of_another_task_gives_neither_its_training_nor_its_optimizer_state`.
