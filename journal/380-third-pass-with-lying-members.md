# 380. Third pass of the review with lying members

A model that had written neither the protocol nor the fixes of [360](360-second-pass-with-lying-members.md) read the ledger's rules, the storage
node and the validators' storage monitor. One fault was serious: one member could halt the repair of blobs that do not depend on it
([381](381-starved-repair-queue.md)). No leak and no false evidence was found. Nothing was timed.

## The three items that 360 left

| Item | Verdict | Fix |
| --- | --- | --- |
| A receipt for a later generation | The ledger assigned a shard that a correct node had deleted. If the old holder was correct and draining, that was a failure beyond the 4 tolerated ones. | A file with a sender stays, within that sender's limit of 256 |
| Nodes without disks lower the reserve | A small, full store then had 10% instead of up to 25%, which is too little to repair a node ([211](211-repair-reserve-and-pushed-updates.md)) | The nodes by which one member exceeds every other may not count |
| Slowness by host | It only orders sources and candidates, and excludes none | None |

Deleting such a file after a quorum's confirmation of the move was rejected, because each repaired shard would then need f + 1 queries.

## Second reading

b3e7d32, da218e8, b771ddd and 5d240f8 do what they claim. `_compute_term_seconds` sees no empty list: `is_elected` returns first if no shard has
to move, and nothing awaits between the two. In `test_repairer.py` only two statements changed their order. In `test_distribution.py` the old case
of the waiting request remains with its assertions, beside a new one.

## Wrong guesses, refuted by reading

- **Voided moves use up a correct repairer's limit.** Each voiding costs a config change, and skips the generation, so the files are collected.
- **A false header marks a correct shard as damaged.** An assigned key is never among the unassigned ones.
- **A member blocks its removal by changing its nodes.** The config after the removal does not depend on their states.

## Left, from reading

- Restorations are not deferred by their sources. Unreadable blobs can starve those of an emptied node, until it is declared lost.
- A draining node that stalls its copies slows other drains. Blobs with a lost shard precede them, and are not copied.
- The collector checks one file at a time, so a holder that stalls its challenges delays collection and erasure by 10 s for each retained file.
- A node that loses its database forgets the senders, and deletes a file of a later generation as before.
- Two members that both register many nodes still lower the reserve.
