# A suspension did not stop a stolen admin key, and hid that it dropped an aggregator

**Found by** a model that tested the operator's tools of release 0.2.

**Symptom.** Through a node that it had added, a thief declared a suspended member's nodes lost, and withdrew its proposals. After `--suspend` and
`--reinstate`, a named aggregator was gone, and neither proposal said so.

**Cause.** Those two rules did not check the member's state, and relied on the refused connection. The aggregator's removal was a side effect.

**Fix.** From version 3, both rules refuse a suspended member. `propose` lists the aggregator's removal as a change. A reinstatement does not reverse it,
because that would make a reader of updates without showing it.

**Test.** `tests/unit/ledger/test_draft_guards.py` and `tests/unit/governance/test_aggregator_exits.py`.

**Cost.** A suspended member's open proposals stay until they expire.
