# 2361. Evenly spread holders, and readers that hold the bytes

## Problem

With holders drawn at random, the busiest of 40 members gets 21.3 shards of a round, against a mean of 14. That is the mean of 30 rounds. Each shard is 6 MB in, and 13 MB out to its readers.

## Choice

Each round orders the members on a ring, by region, with one slot for each node. An update takes 14 evenly spaced slots, starting at one of its sender's. So every member gets exactly 14 shards,
a region 2 or 3 of each update, and 1/14 of an upload uses no link. The ledger checks only the caps, so no rule changes. Replacements and repairs keep the random order.

Decoding an update derives and hashes all 14 chunks, so any 10 shards cost the same. A reader starts with its own member's, or else at a shard that follows from its name. It avoids the sender's until the
certificate, because the upload fills that link.

A member with one node among members with four gets under a third as many shards, as before. Four given members hold one blob together in under 2% of the rounds, as before. Within one round, that is now correlated.

## Gain

| Burst in the [fluid model](2360-fewer-reads-in-a-burst.md#the-fluid-model), three seeds | Seconds to the decision |
| --- | --- |
| Now | 12.1, 12.2, 12.0 |
| With random holders | 12.2, 12.6, 11.9 |
| With reads from the first 10 shards | 11.7, 12.4, 12.1 |

**Neither gains measurably by itself there,** because the five slow links set the time whatever their share. Plain TCP on stock hosts had been about 1 s faster with even holders. The product was not measured apart on them.

## Estimated, and not built

| Option | Bytes saved, of a link's 294 MB | Why not |
| --- | --- | --- |
| Each slice's chunks at its committee | 12 more | A member may hold one shard, which is a tenth of a read. A blob would have 40 holders and receipts. |
| Reading from the own region | None | A region has 2 or 3 of the 10 shards. Choosing the 10 nearest would load the central regions 1.4 times. |
| Two readers, and a third only after a conflict | 60 | Two liars would agree. |
| One reader, and checks of its sum by linear hashes | 120 | Three machines must still project each update, and the holders have only ciphertext. |
