# 1000. The history checker accepted `replay` before the revocation

Revises [880](880-second-reading-against-release-0-2.md).

**Found by** a model that read the changed tests.

**Cause.** `freshness` required the revocation to precede the refusal only for a retry with one possible round.

**Fix.** It also does so whenever the revocation is the only reason that `lineage` has to accept the refusal.

**Test:** the corruption `refuse_update_before_its_revocation` in `test_each_corruption_fails_its_check`.
