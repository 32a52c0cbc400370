# 827. One server's claim was printed as a fact

**Found by.** A review by a model.

**Symptom.** `round show` printed the first validator's `deadline_at`, a refusal had the message of the last validator
that sent its code, and `storage status` reported an invalid encoding on one node's word.

**Cause.** None of the three has a proof.

**Fix.** The deadline is the median of 2f + 1 validators. A refusal has a message that more than f sent, or else each
message with its senders. An invalid encoding names the members that report it; only a repairer can learn of it, so no
threshold applies.

**Test.** `tests/unit/client/test_round_deadline.py`, `test_message_of_one_validator_is_attributed_to_it`,
`tests/cluster/test_storage_node.py`

**Cost.** A read of an open round asks every validator for its status.
