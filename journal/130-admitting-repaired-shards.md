# Admitting repaired shards

## Problem

A node took any repaired shard from any storage key, up to a quota for each node name. On release 0.1, a member that added a node and declared it lost,
six times, left 1,109, 2,218 and finally 6,654 files on one honest node, with generations above 2^40 that no move could assign.

## Options

A new holder has no entry for the blob, so it cannot tell by itself that a move is due. Only the last option was built.

| Option | Verdict |
| --- | --- |
| Every node keeps every entry | 2.1 million rows a year on each of 160 nodes |
| The sender includes the entry | Entries have no proof |
| The same answer from f + 1 validators | 14 queries for each shard, and connections from every node to them |
| **One validator of another member than the sender** | Chosen. It is normally the node's own, which is already connected. |

A false confirmation needs a second liar, and costs only the sender's quota. A refusal needs f + 1 validators, so one liar cannot close a node to repairs.
[128](128-who-may-repair.md) has the repair times with this query.

## Quotas

Every limit of a node now counts per organization. Updates, models and repairs count apart, as do the roles' disk reads: with one counter, a member's
own repairs could get its update refused. Uploads in progress went from 8 for each key to 12, because a member's 4 nodes repair 3 blobs each.

`test_repaired_shards_need_a_due_move_and_count_against_the_senders_member` fails without the admission check, and also with a quota for each node name.
