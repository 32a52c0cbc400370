# A round kept an erasure code that no longer fitted

**Found by** two models that tested the ledger and the store of release 0.2.

**Symptom.** Nodes failed, and a proposal chose a smaller code. The validators then declared the nodes lost, and the open round waited for ever for the
slots of its own code.

**Cause.** Only a proposal ended such a round, and at that time the dead nodes were still active.

**Fix.** From version 3, each change of a node's state also ends the undecided rounds whose code fits worse than the one in force. While a node is lost
by an automatic declaration, the comparison assumes one more member down, because the validators may be unable to declare its nodes. A drain that would halt
round 0 or a decided round is refused. If nodes fail under a decided round, it still needs a rollback, since its model counts as disclosed.

**Test.** `tests/unit/ledger/test_round_storage.py` and `tests/cluster/test_replaced_code.py`.

**Cost.** After a change of the code, one round may end without a model although it could have finished.
