# 1200. The ledger accepted the receipts of restored backups

Revises [900](900-receipts-of-an-emptied-node.md).

**Found by** two models that tested the store and the public interfaces.

**Symptom.** Over `parity_shards` holders were restored from backups during a submission, and the sender died just after the commit. The update was certified but unreadable.

**Cause.** Only a start without an owner marker voided receipts, and a backup has the marker. Nothing in a directory can tell it from its own earlier copy.

**Fix.** Every start commits `empty_start` before the node is ready. A member's nodes share a budget of 128 starts that regains 4 each period, so a node that has restarted
too often waits for one period, not for 72. Each node keeps its own 16 for when another has used those up. Only the first start of a local cluster's node is exempt, by
the file `unused-storage-key`.

| Rejected | Fault |
| --- | --- |
| The marker's inode or change time | A restored snapshot keeps both |
| Receipts that expire | An idle ledger has no clock, so a starting node could wait for ever |
| A budget for each node that refills each period | One member's 64 nodes would add 9,216 records a day |

**Limits.** A node that is down, or whose start the ledger refuses, counts as a failed holder, and `doctor` reports it. Its earlier receipts stay valid, so the sender's
check after the commit stays.

**Tests.** `test_ledger_refuses_receipts_from_before_the_restore_of_their_disks`, `test_budget_limits_a_nodes_empty_starts`. The tests of the sender's check restore
directories that have `unused-storage-key`.

**Cost.** One commit and one new config for each start. An upload that a holder's restart interrupts sends that shard again. The most expensive member adds 67 MB to the
ledger on its first day, and 33 MB on the second.
