# 933. Validators added a reader while the trainers were suspended

**Found by** a model that read the journal of release 0.2.

**Symptom.** The validators suspended every member that only trains, added an auditor alone, and reinstated them.

**Cause.** The two thirds were those of the active trainers.

**Fix.** A suspended trainer without the validator role still counts. A reinstatement with unchanged keys, and a removal, need only the approvals that they needed before.

**Tests.** `tests/unit/ledger/test_suspended_trainers.py`.

**Cost.** While over a third of a task's trainers are suspended, it gets no new reader, and so no new aggregator, until some are reinstated or removed.

**What remains.** The validators can also take the trainer role away, admit trainers of their own, or replace a trainer's admin key and approve in its name. To prevent that, each of those changes would need the trainers' approval. But the ledger cannot tell trainers that refuse from trainers that have left or lost their keys, so the loss of a third of them would then end the task. The attack needs `governance_threshold` validators, by default more than the f that may lie. `test_validators_alone_cannot_add_a_reader_of_the_trainers_updates` now shows it with the role.
