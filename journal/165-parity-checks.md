# Finding a node that lies about its shards, without ciphertext

## Problem

Since [127](127-challenges-without-ciphertext.md), a challenger without a copy takes the holder's word. In
`test_node_that_keeps_only_the_hash_tables_is_declared_lost`, a node reads zeros for every chunk. With `lost_after_seconds = 2`, it was
still active when the test timed out after 180 s, with 6 members and with 4.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Real chunks of models only | A node keeps 1 blob in 41 and passes |
| A real chunk that the ledger selects, for members that never had the key | Exact for any number of liars. But the node knows the sample, which never changes on an idle ledger. A small blob's chunk is a whole shard, and 2 former readers among 4 members leave no quorum. |
| Random linear combinations that must form a codeword | Each is an equation about the ciphertext. Fresh factors give the blob in the end, and fixed ones let the node keep only the answers. |
| The same, plus a random codeword that the accused node deals | That node and the challenger together read the blob |
| Masked contributions to the syndrome | A liar adds any vector, and so accuses any holder |
| **Masked terms of one equation for each group of k + 1 holders** | Chosen. The sum is zero, so nothing leaks, and the check needs no sample, rate limit or list of readers. |

The masks come from X25519 between the holders' Ed25519 keys, so there is no new key and one round trip. The seed includes the challenger's
name; otherwise a holder would get its own term by passing the challenge on. A mask's key includes both shard indexes, because a
negated public key has the same X25519 secret, and two equal masks would cancel.

A second model read the construction and found no leak: the stripe follows from the seed, so no mask covers two values, and a holder
refuses any group but k + 1 distinct shards. It has no proof.

## Who is at fault

A failed group does not say whose term was wrong, and a liar can fail exactly the groups of its victim. So all groups are checked, 364 at 10+4,
and one that passes proves all its holders. With one shard for each member, 3 colluding holders cannot make a fourth fail.

With 4 members, one that holds 4 shards is in every group of 11. No decoding resolves that: the code's distance is 5. But that member
differs between blobs, so a validator intersects the possible causes over several blobs, and votes once none is left. If the same other
member holds `parity_shards` shards of every blob, as with 6+2 and 4 members, the liar is only logged. Release 0.1 caught it there.

My first rule counted groups with the accused's sibling nodes even if they were down. One crash and one lying member would then have
made a correct node fail, so a group counts only if all its holders answered.

## Cost

A holder's 286 terms for a 256 KiB chunk took 5.2 to 7.6 ms of CPU time in 4 runs, without numpy, and are 18 kB. A node starts a check every 10
probe intervals, so by arithmetic each answers 1.4 a minute. Nothing was measured at 40 members.

## Not solved

As in 0.1, a node can have its shard rebuilt for each check, and one pass restarts a validator's timer. Colluding holders can keep a single
combination of their shards, and pass the one group for which they chose it.

## Two groups first

A holder is proven by any group that passes, so two groups that cover all 14 holders give the result of all 364. The others are now checked only
after one of those has failed. In a history run with 40 members, answering fell from 21% to 7% of the nodes' samples ([640](640-asking-only-a-quorum.md)).
