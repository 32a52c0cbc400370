# 843. A paused task logged an `IndexError`

**Found by** a model that tested the transfers. After a suspension had left a task 2 of 3 aggregators, each `wait_for_model` logged a traceback.

**Cause.** The model's routes indexed a committee modulo the threshold.

**Fix.** They use the committee's size if that is smaller. It costs nothing.

**Test.** `test_task_with_too_few_aggregators_has_routes`.
