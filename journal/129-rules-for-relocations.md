# Rules for relocations

## Problems

On release 0.1:

| Attempt by one member | Result |
| --- | --- |
| A stopped node signs receipts and relocations for a lost node's shards, with 12 members | It got all 28 that the caps allowed, and none was rebuilt |
| Drain a node, let a shard move to its other node, reinstate, and repeat | 60 of 60 moves of one shard committed in one round |
| Change another of its nodes while loss votes are collected | "the votes against node 2 are outdated" |

## Who chooses the new holder

| Option | Verdict |
| --- | --- |
| The new holder must be near the top of the ranking | Nodes that are down or full would block the repair, and a member with 64 nodes is near the top of most rankings |
| A second member signs each relocation | Another round trip, and the signer can check nothing without the shard |
| **The signer is a repairer of the blob ([128](128-who-may-repair.md)), and its own member takes no shard** | Chosen. The receipt is the second member's signature. |

In a small consortium the only free slot is often at a holder's member, so that member takes the last turn. A member that has every repairer
may fill its own slots, or they would stay empty; the blob cannot be rebuilt without that member anyway. Two colluding members, one of them
a holder, can still move a missing shard to the other without data.

A racing repairer now has to store a real shard on an honest node. But one such move voids another repairer's record of 64. That
repairer now keeps the moves that are still valid, and submits each blob alone. Without that,
`test_racing_repairer_delays_only_the_blob_of_which_it_moves_a_shard` fails.

## Growth

| Option | Verdict |
| --- | --- |
| A budget for the repairer | The repairers are honest, and the drain is not theirs |
| A budget for the old holder's member | One real loss moves 189,000 shards after a year, and must not wait for refills |
| No move within a member | With tight caps there is no other slot |
| A limit on a shard's generation | Reinstatements raise it too, so a liar could use up an honest member's moves |
| **A member takes no shard of a blob after giving up 4 for each slot** | Chosen. It also stops two members that alternate, and only a member's own losses count against it. |

Repairers plan without history, so the count is in the entry, as `former_holders`. I expected msgspec to omit a trailing default of an array. It does not,
and release 0.1's fixture failed with "the RELOCATION signature is invalid". An untagged union of an array and a map is refused too. So version 2 has a new
record kind, `shard_relocation`. Stored rows decode with the default.

## Fields and loss votes

| Record | Not signed | Effect |
| --- | --- | --- |
| Relocation | `repairer_id`, and each receipt's `node_id` | None: each selects the key that verifies, and keys are distinct |
| Node state | Nothing | |
| Node loss | Which quorum of votes it has | None |

Loss votes now sign the node's `reinstatement_count` instead of its owner's `sequence`. A lost node could become `draining` without raising that count,
so version 2 refuses that change. An owner can still reinstate a dead node, or end the epoch, within its budgets. No rule can tell that from a real return,
so such a node counts as a lying holder.
