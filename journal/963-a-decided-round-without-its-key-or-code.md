# 963. A decided round waited for replaced aggregators, or for a replaced code

Revises [728](728-rounds-with-a-replaced-code.md) and [731](731-replacing-every-aggregator.md). **Found by** reviews by models.

**Symptom.** A decided round waited for `keys sync` or a rollback once every aggregator was replaced, or once its replaced code no longer
fitted. So did any round whose one or two remaining earlier aggregators were down.

**Cause.** Those rules spared decided rounds, and one remaining aggregator counted as enough to pass on the key.

**Fix.** From version 3, both rules also end a decided round, as in [962](962-a-decided-input-is-lost.md). A proposal ends a round with
updates if no more of its aggregators remain than may fail, which is 2 of 5. Several proposals in one round add up. A drain or a proposal
that would take a decided round's nodes away is still refused.

**Test.** `tests/unit/ledger/test_ended_decisions.py`, two cases of `test_round_storage.py`, and
`test_rounds_continue_after_the_aggregators_of_a_decided_round_are_replaced`.

**Cost.** Replacing 3 of 5 aggregators ends a round that the other two could have passed on. If it is decided, every member trains again.
