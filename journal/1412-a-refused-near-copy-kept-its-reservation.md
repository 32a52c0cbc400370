# 1412. A refused near copy kept its reservation

Revises [1223](1223-compared-requests.md).

**Found by** a model that tested that fix.

**Symptom.** Two copies of a home submitted near copies to two tasks at once. One got `replay`, and its retrained update `conflict`, so rounds stayed open.

**Cause.** Only the ledger ordered the two updates, after the reservation and the signed request. A release would have let the member sign two requests.

**Fix.** Before it reserves, a client registers its upload at a quorum of validators, which return the member's uploads on that parent in other tasks. Two quorums share a correct validator,
so at least one copy reads the other's update and is refused while nothing binds it. A registration binds nothing, so split votes leave nothing behind, unlike a rule on the reservations.
An update that the home or f + 1 of those validators have reserved is not compared again. The client verifies each returned signature, and skips an unreadable upload. The ledger's rule remains.

**Tests.** `tests/cluster/test_simultaneous_uploads.py`.

**Cost.** One more request to a quorum, while another task has the same parent or lacks model 0. Both near copies can be refused, and so can a near copy of an upload that was never certified.

**Open.** A registration is only in memory, and there is none for a task that is created later. A near copy that is saved nonetheless makes the reserved update miss its round.
