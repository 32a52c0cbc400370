# 1306. A failed commit looked like a damaged database

A regression of [1240](1240-lost-write-while-a-validator-runs.md). **Found by** a model that read that fix. About 90 exits on a full disk did not show it.

**Symptom.** After a failed transaction, a read before the process stopped reported corruption, for which a validator discards its database.

**Cause.** The sums in memory changed before the commit, and a failed transaction stayed open.

**Fix.** A failed transaction is rolled back, and the sums change after the commit. **Test.** `test_failed_commit_is_not_taken_for_a_damaged_database`.
