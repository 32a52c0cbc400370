# Challenges without ciphertext

## Problem

A challenge returned one chunk, which the challenger compared with the blob's hash table. The challenger chose the blob, shard
and stripe. On release 0.1, with 7 members and 3+2 shards, a removed aggregator's member asked for the 25 shards of other members'
updates that other members held:

| Key | `ReadShard` | `ChallengeShard` |
| --- | --- | --- |
| Storage | 25 | 25 |
| Validator | 0 | 25 |

The code is systematic and each data chunk decrypts alone, so even one chunk is a leak to a member with the old group secret.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| A rate limit | By arithmetic, honest challenges already carry 59 GB a day at 160 nodes. And a liar's reports could push validators over the limit, so that an honest node fails. |
| The round determines the stripe | A small blob has one stripe, and a large one leaks a stripe of every shard in each round |
| A BLAKE3 leaf with its path | Still ciphertext, and the binding exposes no subtree values ([44](44-splitting-an-aggregator.md)) |
| A random linear combination of the shard, checked as a codeword | Enough of them give the shard |
| Chunks only for members that never had the key | Their keys could still fetch every blob. With 3 aggregators among 4 or 7 members, the others are no quorum. |
| **The holder verifies its disk, and returns the table and a hash keyed with a nonce** | Chosen |

## What it costs

A challenger with a copy, which is the collector, gets a proof of the whole shard without a transfer. A challenger without one
relies on the holder's own check, so a node that lies is not caught.

I first took that for a real loss. But in 0.1 the validators repeated the challenge of one blob, a single success ended the watch, and
a failed read made the stock node rebuild that shard. So a node that discarded its shards and rebuilt them on demand was not declared
lost then either ([29](29-declaring-nodes-lost.md)). Challenges find silent nodes and failed disks, as before:
`test_node_that_discards_its_shards_is_caught_by_challenges` passes unchanged. A liar counts among the 4 holders that a blob tolerates.

The first version hashed only the nonce and the bytes. A review found that a holder without the shard could send the collector's
challenge back to the collector. The hash now also covers the id of the node that answers.
