# 1281. A task's oversized layout was allocated before its refusal

Revises [783](783-oversized-inputs-at-founding.md). **Found by** a model that repeated the stress tests of release 0.2.

**Symptom.** With 1 GB of memory, `--create-task` with a layout of 2^29 + 8 elements gave "out of memory" and exit status 4, which invites a retry.

**Cause.** Only the ledger's rule had the limit of a task, and model 0 was generated before it.

**Fix.** The proposal passes that limit to the reader of the layout.

**Test.** `test_oversized_layout_of_a_task_is_refused_before_its_allocation`. **Cost.** None.
