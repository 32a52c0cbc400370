# 807. Nobody shared the key of a restored final model

**Found by** a model that tested the client.

**Symptom.** After a finished task's rollback, a participant that had joined later waited without end for the final model.

**Cause.** Aggregators and senders shared a parent's key only in running tasks.

**Fix.** Each aggregator also shares it for every finished task with a rollback. If none of them has that generation, an auditor's `keys sync` is still needed.

**Test.** `test_participant_that_joined_later_reads_the_restored_final_model`. **Cost.** A few queries for each such task when an aggregator starts.
