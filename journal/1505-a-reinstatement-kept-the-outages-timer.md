# 1505. A node's return between two probes did not end its outage

Revises [753](753-outages-outlast-a-reinstatement.md) and [1460](1460-an-unreachable-node-exhausted-its-budget.md).
**Found by** a model that tested the early reinstatement.

**Symptom.** A declared node without a wait started, became active, and stopped before the validators' next periodic probe. It was declared lost again
after 1 to 5 s instead of `lost_after_seconds` = 120. After 32 such cycles, its budget of state changes was exhausted.

**Cause.** An outage's timer outlasts a reinstatement until a periodic probe succeeds. The probe of 1460, which precedes the vote, did not count.

**Fix.** That probe ends the outage too. A quorum has voted, so no quorum keeps the old timer. With the fix, the tester's script measured 124 s.

**Test.** `test_probe_for_a_reinstatement_ends_the_outage`.

**Cost.** None. A vote after the wait's end has no probe. By then a validator's timer has ended too, or ends within two probe intervals.
