# 754. A blob without redundancy waited behind every other failure

**Found by** a model that read the journal and the manual.

**Symptom.** After one failed attempt, a blob that survived no further loss waited for an attempt of up to 160 s at each blob that had failed before
it.

**Cause.** All retries shared one slot, in the order of their failures.

**Fix.** Such blobs have a slot of their own. Sorting the one slot by redundancy instead would let a member's unrepairable blobs starve all other
retries.

**Test.** `test_blob_without_redundancy_is_retried_before_the_earlier_failures_of_others`.

**Cost.** Failing blobs can occupy two of a node's six slots instead of one.
