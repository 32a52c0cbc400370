# 826. Tasks that finish unseen, or that look paused

**Found by.** A model that tested the audits.

**Symptom.** A task that started and finished between two reads was never audited, and the status page denied it. Ledger
version 3 hid this for the first such task only, which changes `past_participants`. A finishing task showed as paused,
and lost `model_overdue` and `too_few_aggregators`.

**Cause.** The list of tasks was cached by the config's digest, which a finished task restores. The config calls a task
finished before its last model exists.

**Fix.** The list is cached by the record count. The monitor takes a task's state from the function that `task list`
uses.

**Test.** `test_task_that_starts_and_finishes_between_two_reads_is_listed_and_audited`,
`test_finishing_task_keeps_its_alerts_until_its_model_exists`

**Cost.** `audit watch` queries the finished tasks after each new head with a record.
