# 1202. A repairer that worked only on other blobs delayed a blob by 2 hours

Revises [362](362-terms-of-repairers.md).

**Found by** a model that read the journal and the manual.

**Symptom.** An idle holder left a degraded blob to a repairer that committed some other relocation every 45 s.

**Cause.** Any commit counted as progress until the term ended.

**Fix.** A holder is also elected once it has committed no relocation itself for the same timeout. Its next commit ends that, so a slow but correct repairer
loses only a few blobs to each successor in each timeout. A holder that is busy with other repairs still waits for the term.

**Test.** `test_holder_takes_over_a_blob_whose_repairer_works_only_on_others`. In the tests of the terms, the holder now commits relocations too.

**Cost.** Near the end of a long repair, two holders can rebuild the same blob. I did not measure that.
