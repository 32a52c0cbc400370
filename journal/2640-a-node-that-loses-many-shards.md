# 2640. A node that loses many shards is declared lost

Revises [2440](2440-a-failed-challenge-moves-a-shard.md).

## Problem

2440 made two things weaker than release 0.3. A node that discarded everything lost about two shards a minute, and kept getting new
ones. And one member could add 116 MB to the ledger in a day instead of 88, because each of its shards could cost a `shard_loss` with a
quorum's signatures, and no wait spread its nodes' returns. The documented bound, which the test reads, had been raised to match.

## The rule

A `shard_loss` charges the holder's member: 16 moves, and one more every 6 periods. Once that budget is empty, a validator whose
challenges of a shard have failed for `lost_after_seconds` votes against the node. That is the existing record, so the repairers move all
its shards, and it returns by the existing rule. A liar returns at once, is declared again, and after 16 returns has one a day.

Two kinds of move are free, and never lead to a declaration, because others can cause them:

- The holder got the shard by a `shard_loss`, without a receipt. A table row has that generation.
- One other member holds `parity_shards` shards of the blob, and so can block the restoration ([1203](1203-blocked-rebuilds.md)).

So a declared node has lacked, for `lost_after_seconds`, a shard for which it signed a receipt and which no single member could keep from it.
A correct node with a new disk can be declared, if it restores too slowly. It was in 0.3 too, and all links then repair its shards.

## Options

| For the node | Verdict |
| --- | --- |
| Rank it last for new blobs | It needs a field in the config, and its old shards still leave at two a minute. |
| Drain it automatically | A third automatic state, with its own return. |
| A budget for each node | A member has up to 128 nodes, each with its own 16 records. |
| **A budget for each member, then a declaration** | Chosen. It also bounds the large records. |

| For the ledger's growth | Verdict |
| --- | --- |
| Keep `Member.sequence` out of the stored config, so that `node reinstate` stores no whole one | The simulated member fell from 81 to 56 MB. That gain was false: it could change an address instead, from the same budget. Reverted. |
| Fewer returns for members with many nodes | Another budget, and a weaker promise. Not tried. |
| **Store each node's state as integers** | Chosen. The row that lists the changed nodes was 27 MB of the first day. |

| One member's ledger growth in MB: first day, each later day | 0.3, documented | 2440 | Now |
| --- | --- | --- | --- |
| Ledger | 68, 33 | 81.2, 25.1 | 66.4, 22.4 |
| Ledger for relocations | 20, 20 | 33.6, 33.8 | 18.3, 18.5 |

The simulated member again has 0.3's five relocations of each blob, and also spends the new budget.

## What stays weaker

- A node that discards everything is declared after its 17th shard, not its first. At 2.4 a minute that is 7 minutes later, by calculation.
- Where one member holds `parity_shards` shards of each blob, no lost shard leads to a declaration. That remains a known issue. In 0.3, a liar
  could avoid one there too, by reporting a failed rebuild.
