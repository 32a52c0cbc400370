# Deleting shards safely from a stale node

## Problem

A node follows the ledger lazily, may have an old disk, and may be drained, reinstated and given the same shard again. "Delete what
the ledger does not assign to me" is wrong in each case, because a receipt that the node has signed can commit later.

## Decision

Delete only for a reason that stays true in every later state, and put the shard's generation in the file name. An outdated copy
and a newer one are then different files, so a decision that executes late cannot remove the newer one. The rule is one pure
function, `decide_collection`.

A seeded simulation runs it with the real ledger, replica and database. Uploads, competing relocations, commits, state changes,
database resets and decided-but-unexecuted deletions interleave for 600 steps. 40 seeds pass. Three simpler rules each delete a
certified shard, and are kept as planted bugs:

| Rule | What it deletes |
| --- | --- |
| Also collect in the open round | An upload whose certificate is about to commit |
| Delete a generation that the ledger has not reached | A repaired shard whose relocation is pending |
| Delete if the holder is another node and it has a copy | The same, during a drain |

## Other choices

- SQLite has no row checksums, so the absence of a row is never a reason. If the node has not seen the blob's entry, it asks f + 1
  validators first.
- The replica applies blocks with the ledger's own rules and no history tables, and checks the state digest. A relocation carries
  the whole previous entry for that reason: a new holder has never seen the blob. It also makes the record a compare-and-swap, so
  two repairers cannot both succeed.
- Entries are recorded for each record, not each batch. Otherwise a shard certified here and moved within one batch would look like
  an abandoned upload, and be deleted without the verified read.
- A repaired shard whose relocation never commits was at first kept, because its receipt has no expiry.
  [46](46-voided-relocations.md) collects it.
