# 1565. One member's valid block stopped every storage node

**Found by** a model that tested the core.

**Symptom.** A member replaced its submit key once. As a leader, it then proposed one block with 20 more edits, the last one back to its first key, and an update. The block committed,
and every node failed on it forever, so that no saved update could be read after a restart. Without a modified server, the same edits made `audit replay` call a correct block invalid.

**Cause.** The limit on a round's keys ([534](534-evidence-after-a-rotation.md)) also ran without history. A partial row starts later than the real one, and so can be full without the key that the real one has.

**Fix.** The check needs history. What validators accept is unchanged, and a node that had stopped continues.

The other rules that read a table without history were read for the same mistake. That reading missed a repeated revocation after an annulment, which a tester then found. Another case remains in theory: in an audit,
the first use of a fingerprint can be a later one than on the ledger. A refusal would need two models of one task with equal fingerprints, and two rollbacks. That was not reproduced.

**Test.** `test_replica_without_history_accepts_an_update_under_a_recorded_key_that_has_returned`. Both scripts of the tester pass.

**Cost.** An audit that starts after the genesis does not check this limit.
