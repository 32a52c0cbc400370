# Rollbacks of finished tasks, and disputes that stay

The audit of a run's last round always follows the finish, and a finished task refused a rollback. So a poisoned release could not be withdrawn. A
rollback also deleted the disputes of what it abandoned (270), although a later one can restore that model, which then looked clean.

## The final model

A rollback of a finished task appends its entry to the state, and opens no round. The entry cannot have the task's last round, which a replay without
history does not know. A new kind of change could carry that number, but then a proposal made before the finish would fail after it, and that is the
usual order of an incident in the last round. The entry has 2^53 instead, and the ancestry functions needed no change.

The task's row is not rewritten. Validators at different heights would then give different answers to one query, and storage nodes cannot rewrite it
at all. The query derives the final model from the rollbacks below its `record_count`, and clients cache the answer by those rollbacks.

Training continues in a new task. Its first test showed that a saved model omits the base model's digest from `adapter_config.json`, so the new task
pinned none on a machine without the checkpoint. It now takes the digest from the model card.

A review followed that runbook further. Bundles and replays without history were right, and three things were not:

| Test | Cause | Rule |
| --- | --- | --- |
| `--at` gave the restored model for a time at which the withdrawn one was final | It assumed that only a round's end changes a parent | Validators note the commit time of a rollback too, and an earlier time is refused (562) |
| The new task saved an input of the withdrawn model that was changed by 5% | The check for near copies read only the task's own rollbacks | For model 0, it covers each model with that fingerprint that a rollback restored |
| With 2 of 4 validators, a read of the task's model timed out | Finding a finished task, and any generation outside the head, began with a read barrier | f + 1 answers suffice to find either, and only a refusal needs a quorum |

Near copies are not refused between two tasks without a rollback, because that would refuse the first round of every comparison of two settings.

## Disputes

Keeping the one range of each auditor and task was wrong: an abandoned round 1 and a later round 5 would mark rounds 2 to 4. A set of rounds would let a
lying auditor enlarge the state. So there is one range between two rollbacks. Its first round is an ancestor of the others, so a model is disputed
exactly if it descends from a range's first round. Only governance adds ranges.

Version 2 has already deleted some disputes, and the state cannot regain them from the history. Two things cover that: restoring any abandoned model
is a risk that the approvers sign, and an auditor may repeat a dispute once after each rollback.

## Revocations across the upgrade from version 1

An adapter that was submitted again after that upgrade has two fingerprints (191). `propose` now compares the bytes, or refuses unless the proposal
names both. The copy can also arrive during the vote. The ledger cannot compare it, so it refuses the last approval, and the proposer repeats the check.
