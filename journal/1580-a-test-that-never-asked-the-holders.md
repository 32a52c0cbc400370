# 1580. A test that never asked the holders

Revises [1450](1450-second-reading-after-1380.md). **Found by** a model that read test changes which it had not written.

**Symptom.** `test_earlier_update_that_is_lost_for_good_blocks_no_submission` passed with `is_blob_lost` always false.

**Cause.** The home's sketch of the earlier update answered first, so the client never asked whether the update was lost.

**Fix.** The test deletes the sketches before it submits. It now fails with that mutation. The product is unchanged.

That reader found three other changes as strict as before, each by a mutation or from the fixtures' bytes:

| Change | Journal |
| --- | --- |
| The test of an erasure in the open round | [1450](1450-second-reading-after-1380.md) |
| `tasks.py` | [1308](1308-tests-that-exceeded-the-task-limit.md) |
| `clear_upload_fingerprint` | [1309](1309-checks-after-the-third-fixes.md) |
