# 1611. A node did not report the uploads that an erasure of release 0.2 had left

**Found by** a model that tested the operator's tools.

**Symptom.** Release 0.2 erased an update. A node without its `owner` file then restored an interrupted upload of it from the trash, and neither deleted nor logged that file.

**Cause.** The check of the unassigned files ran only if the database had an erased fingerprint. Release 0.2 recorded only the blob.

**Fix.** The check also runs for an erased blob.

**Test.** `test_erasure_that_release_0_2_has_recorded_covers_unassigned_files`.

**Limits.** A file with a sender is deleted. The reported case has none, so it is logged and stays, which is the known issue of [1561](1561-erasure-deleted-shards-of-lost-blocks.md).
