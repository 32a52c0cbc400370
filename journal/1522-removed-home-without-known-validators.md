# 1522. A removed home that knows at most f validators times out

**Found by** a model that fixed [1364](1364-removal-without-a-quorum.md).

**Symptom.** After a removal and the rotation of 3 of the remaining 4 validator keys, the removed member's commands end with their timeout. Its message says that the home may have no access, but not that it is removed.

**Cause.** The home can authenticate only one refusal, and f validators may lie.

**Open.** Two fixes were considered, and neither was implemented. Accepting at most f refusals, or unauthenticated ones, would let one validator or anyone on the network end the commands of an active member.
A refusal could instead carry a proof: the epoch proofs up to the removal, and the config after it. Refusals are text today, so that needs a new request that keys without an identity may send, and it
would disclose the ledger's state to them. It also would not help once the validators have moved.

**Test.** `test_removed_home_that_knows_at_most_f_validators_reports_its_removal`, which is expected to fail.
