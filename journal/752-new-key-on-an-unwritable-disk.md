# 752. An unwritable node restarted for ever after a new key or address

**Found by** a model that tested the operator's tools.

**Symptom.** The node restarted hundreds of times in 20 s, and served nothing.

**Cause.** Each restart opened the database file again, which lacked the block with the change.

**Fix.** The database stays open across those restarts.

**Test.** `test_node_that_cannot_write_serves_with_its_new_key`.

**Cost.** None.
