# 1481. Two near copies refused each other at every retry

Revises [1412](1412-a-refused-near-copy-kept-its-reservation.md).

**Found by** a model that tested that fix.

**Symptom.** Once two near copies in two tasks were both registered, each got `replay` at every retry, although neither was reserved.

**Cause.** The registration of a refused upload stayed until its round ended.

**Fix.** The refused client withdraws it at a quorum, so the other's retry passes. A withdrawal names the exact upload, and has no effect once the round is reserved for its fingerprint. A tie-break is unsafe: the loser may already have passed.

**Tests.** `test_one_of_two_registered_near_copies_is_saved_at_its_retry`, `test_withdrawn_upload_that_is_then_reserved_still_refuses_its_near_copy`.

**Cost.** One more request to a quorum before the refusal.

**Limit.** A third submission to the same task replaces a registration, and can then withdraw it. Until the first has reserved its round, only the ledger's rule covers its near copy.
