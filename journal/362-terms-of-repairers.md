# 362. Terms of repairers that members cannot extend

## Problem

A repairer that commits relocations of other blobs stays elected for a term of 2 hours. A change of a node's state restarted all terms, and
[19](19-review-of-the-speed-and-repair-changes.md) limited that to once in 4 hours *for each member*. So members that took turns restarted
the terms forever. A lying repairer then never had to repair the blobs for which it ranks first, and their losses added up. In a test with
three such members, a correct holder was not elected once in 27 hours.

## Options

| Option | Verdict |
| --- | --- |
| Never restart a term while the queue is not empty | One invalid blob keeps it so. Every holder would then repair each blob of the next loss. |
| Count a blob's term only from the time its holder became inactive | Blobs that waited for a new node would be repaired by every holder at once |
| One restart in a period, for all members together | A liar could use it up just before a real loss |
| **The later of the last two** | Chosen |

A blob's term starts when the first of its inactive holders became inactive, or at a later restart. A restart needs either an hour without
any relocation, or twice the terms of `parity_shards` liars since the last one, which is 16 hours by default. Liars that pause for an hour lose
the election after 45 s each. The timeout for idle repairers restarts as before.

## Cost

If a node is added while shards are moving, blobs that have waited for it for over 2 hours may be rebuilt by several holders. The ledger
takes one move, so only work is wasted.
