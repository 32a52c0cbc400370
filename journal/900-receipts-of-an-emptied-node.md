# 900. The ledger accepted the receipts of replaced disks

Revises [760](760-stale-receipts.md).

**Found by** two models that tested the store and the public interfaces.

**Symptom.** If over `parity_shards` disks were replaced during a submission, and the sender died just after the commit, the update was certified but unreadable.
A model could be lost likewise.

**Cause.** A receipt stayed valid after its node had started on an empty disk.

**Fix.** Before it is ready, a node on an empty directory commits `empty_start`, which increments its `empty_start_count`. Receipts sign that count, so the ledger
refuses the earlier ones of updates, models and moves, and their senders upload again. `reinstatement_count` could not serve: it voids the votes against a node.
`cluster init` marks its nodes' directories, so a local cluster starts without these records.

**What remains.** A node cannot tell a restored backup from a restart, so the sender's check after the commit stays. Counting every start would close that,
but a node that restarts often would exhaust any budget, and could then take no shard. That variant was not tried.

**Tests.** `test_empty_starts.py`, `test_sender_that_dies_after_the_commit_leaves_a_readable_update`. The tests of the sender's check now restore backups.

**Cost.** A new record in version 3, and one commit before a new or emptied node is ready. After 16 such starts, a node waits up to 72 periods.
The most expensive member adds 64 MB to the ledger on its first day, where the bound was 56 MB.
