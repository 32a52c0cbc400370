# 708. Outdated validators gave a final `unauthorized`

**Found** by a model that tested the runbooks: two former validators that still ran locked out every new home. A model
that read the journal found the same with f liars and one validator that lags.

**Cause.** f + 1 refusals of a key were final, although such a refusal names no height.

**Fix.** A validator that does not vote, or has an uncommitted block that may admit the key, says so instead of naming a
cause. Clients and `doctor` ignore those refusals, and need a quorum of the others.

**Tests.** `unit/client/test_key_refusals.py`, `test_only_a_validator_that_is_up_to_date_names_the_cause_of_a_refusal`.

**Cost and limits.** While more than f validators are down, a refused key gets a timeout instead of `unauthorized`.
