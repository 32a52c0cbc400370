# 1220. An erasure missed uploads of the open round, and those on a node without its database

Revises [1056](1056-erasure-of-uncertified-uploads.md) and [1122](1122-erasure-during-an-open-round.md).

**Found by** models that tested the core and the store.

**Symptom.** The shards of an erased update's interrupted upload stayed until their round ended, and forever on a node that had lost `assignments.sqlite`.

**Cause.** A file did not say which update it belonged to, so deleting it could have left another, certified update without shards.

**Fix.** The upload's statement has the fingerprint. If the genesis allows erasure, a node writes it into the file's header from ledger version 3 on.
The ledger never certifies an erased fingerprint of that member again, so a node deletes such a file at once, in any round and task, once the validators
confirm that its blob has no certificate. It also refuses new uploads with that fingerprint.

**Tests.** `tests/unit/storage/test_erased_uploads.py`, and
`test_erasure_reaches_an_upload_of_the_open_round_also_on_nodes_that_have_lost_their_database`.

**Cost.** The header's padding has a new field. After an erasure, a node lists its unassigned files every 2 s. A lying sender that has an upload with the erased
fingerprint pending can certify that blob with another fingerprint, and so have an unreadable update of its own.

**Open.** A file from before the ledger's upgrade has no fingerprint, and nothing on the node determines it, so the earlier rules apply to it.
