# 802. Only an adapter's first `--round` was remembered

**Found by** a model that tested the client.

**Symptom.** After a mistyped round, the right one was not recorded. A rollback had abandoned its parent, and a third command saved the adapter on the restored model.

**Cause.** The home's record had room for one number.

**Fix.** The record lists every number. One that cannot be read fails the call, like the record of parents.

**Test.** `test_every_round_that_was_named_for_an_update_is_remembered`. **Cost.** None.
