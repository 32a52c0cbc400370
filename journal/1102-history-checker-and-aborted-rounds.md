# 1102. The history checker knew too few ends of a round

**Found by** a model that read the checker after [962](962-a-decided-input-is-lost.md) and [963](963-a-decided-round-without-its-key-or-code.md).

**Symptom.** The checker refused a correct history in which an exclusion, or a replacement of aggregators, had ended a round.

**Cause.** It knew only a model record, a rollback and a task's finish as the end of a round.

**Fix.** The final reads record every other end, and the checker demands its cause. An exclusion must follow the decision, 300 s
after the close, and faults must explain it. A proposal must leave no more of the round's aggregators than may fail. Any other
end stays a violation.

**Test.** `tests/history/test_aborted_rounds.py` checks a real history of each kind, and its corruption.
