# Collecting a repaired shard whose relocation never commits

## Problem

A new holder signs a receipt for the shard's next generation. If the old holder is reinstated before the relocation commits,
the ledger never assigns that file. The receipt had no expiry and became usable again at the old holder's next loss, so the
file was kept forever ([27](27-collection.md)). A faulty repairer could also plant one such copy of every shard on every node:
the collector took any next generation as plausible, and stopped counting it against its sender.

## Options

| Option | Verdict |
| --- | --- |
| Delete after a delay, or once the holder is active | Unsafe: a stale node sees an active holder while the move commits. Planted bug `decide_by_holder_state`. |
| A receipt that expires after some rounds | Rounds last from 0.1 s to hours, so no count suits. The node must also remember its latest expiry across an old disk. |
| Bind the receipt to the config's digest | Any member's edit would void every repair in flight |
| Bind it to the `sequence` of the old holder's owner | A removed member could stall the repair of its own nodes by declaring them lost again and again |
| **Add the old holder's reinstatement count to the next generation** | Chosen |

Only the last was built. A move now creates generation `old + 1 + reinstatement_count`. The count only grows, so a generation
that the ledger has skipped is skipped in every later state, which is what lets a stale node act. The generation is already in
the file name, so a deletion that runs late cannot hit the copy of a second repair. No message changed, and the field is omitted
while it is 0, so existing ledgers without a reinstatement read as before.

The rule needs an entry that is no older than the config. With an older entry, a shard that moved here just before the
reinstatement would look skipped. The collector therefore reads the config together with its queue.

The first version deleted such a file only after a verified read from the holder. A review found that an owner could then void
moves again and again, refuse the reads, and so use up every correct repairer's limit of unassigned shards. The ledger never
assigned the file, so it needs no read. The node asks the validators for the entry instead.

A file that no move could assign under the current node states now keeps counting against its sender's limit. Such false copies
are bounded, not deleted: nothing proves that their generation will never come.

## Checks

The simulation's repairers now sign with their own, possibly stale, config. At the end of each of 40 seeds, every kept file must
be assigned, of the open round, or assignable by a move now. A ledger that ignores the count while the collector uses it loses a
certified shard, and the simulation catches that too. A cluster test withholds the relocations, reinstates the node, finds the
copies in the trash, and then loses and repairs the same node.

## A bug found on the way, by reading

The ledger answered a relocation with `unavailable` if its new holder had become inactive or had rotated its key. That is right
for an upload, whose sender watches for invalid receipts. The repairer did not watch, and a client retries `unavailable` without
limit, so that node would have submitted one record forever and committed no other. It is now a final refusal.

## Kills in mid-transfer

The existing test killed nodes before or between repairs. The new one hooks the receiving connection: when part of the first
repaired shard (0.7 MB) has arrived, the new holder kills itself, or kills the repairer and drops the connection. With the victim
left down or restarted at once, all four cases restored every shard. They found no bug.
