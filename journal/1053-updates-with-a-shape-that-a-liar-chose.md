# 1053. The read of an update of 0 bytes raised a bare `OSError`

**Found by** a model that certified crafted updates.

**Symptom.** `get_update` raised `OSError`, and `update get` exited with the status for bad input.

**Cause.** The ledger bounds an update's length only from above, and the kernel refuses a mapping of 0 bytes. Two other readers assumed a
well-formed payload: the comparison of a new update with the member's earlier or reserved one raised `ValueError`, and `revoke` and
`audit impact` failed for a malformed update of version 1.

**Fix.** `BufferPool.allocate` accepts 0, so the read returns the certified bytes. A malformed update is not compared, and has no upgraded
copy. No ledger rule changes, because earlier blocks may have such updates.

**Test.** `tests/unit/client/test_payload_reads.py`. **Cost.** None.
