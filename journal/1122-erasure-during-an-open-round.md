# 1122. An erasure leaves an interrupted upload until its round ends

Revises [1056](1056-erasure-of-uncertified-uploads.md).

**Found by** a model that tested the store.

**Symptom.** A member submitted the same adapter to rounds 1 and 2, and the second submission timed out. After the erasure of the first, 8 shards of the second stayed while round 2 was open.

**Cause.** The collector keeps every file of the current round.

**Open.** A node cannot read an upload's fingerprint, so the file may be of another update, whose receipts the ledger still accepts. Deleting it could leave
a certified update without shards. A safe fix needs a ledger rule that voids the member's receipts with the erasure. It was not attempted.

**Test.** `test_erasure_reaches_an_uncertified_upload_of_the_open_round` is an expected failure.
