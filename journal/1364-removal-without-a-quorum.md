# 1364. A removed home timed out instead of being refused

**Found by** a model that tested the operator's tools.

**Symptom.** A removed member's command timed out if fewer than a quorum of the validators in its last config answered, for example with its own and one more of 5 stopped.

**Cause.** The refusal of a key needed a quorum, because a lagging validator refuses a new or reinstated key. A removal is permanent, so that reason does not apply.

**Fix.** More than f validators that name the same removing proposal end the request.

**Test.** `test_more_than_f_validators_prove_a_removal_but_no_suspension`.

**Limits.** A suspension still needs a quorum, and a home that knows at most f current validator keys still waits for its timeout ([1032](1032-no-quorum-for-a-refused-home.md)).
