# 1005. A copy of a home got the certificate of a revoked update

Revises [763](763-retry-of-a-withdrawn-update.md).

**Found by** a model that read the client.

**How it showed.** With a lagging validator's head, a home without the record of the first submission was told "saved" after the revocation.

**Cause.** The validators answer a repeated record with its earlier proof, which the client took for a new commit.

**Fix.** A call that may start from one validator's head also reads a quorum's, beside its reservation. A proof from before that head is checked like a retry's.

**Test:** `test_copy_of_a_home_with_a_stale_head_gets_no_certificate_of_a_revoked_update`.

**Cost.** One more request to each validator for a call with `round_number` or `max_round`.
