# A spare copy stays until the holder proves its own

## Problem

The collector deleted a file of generation 0 as soon as the ledger named another holder, on the strength of that holder's
receipt. `test_copy_is_kept_until_the_holder_proves_that_it_has_the_shard` wipes the holder, and the only copy went to the
trash. The opposite fault: a file of generation 2**40 was still there after 45 s, because a receipt for it could commit some day.

## Options

| Rule | Fault |
| --- | --- |
| Keep every copy until its holder proves its own | A member uploads its shard to every node each round, names its own node, and never answers |
| Delete after a fixed time | The doubt is the same after a week |
| Have the validators declare that holder lost | It can answer them and refuse the others |
| Delete whenever `data_shards` other holders confirm theirs | One false receipt costs the blob a shard that an honest node had |
| One budget for all spare copies | A liar's files displace those of honest senders |
| **64 for each sender; beyond that, delete only what can be rebuilt** | Chosen |

A file that was assigned to the node, or found on its disk, has no sender and no limit: no peer can add such files. One member
holds at most `parity_shards` shards, so it cannot make a blob look unrecoverable, and its 64 files are a real bound. The number
is a quarter of a repairer's upload limit, so a silent holder cannot use up an honest repairer's quota.

A repaired shard whose move never committed needs only the weaker proof. It was computed from other shards, and the holder whose
reinstatement voided it must not decide whether it stays. A generation above the next one is treated the same, but only after
a read barrier: on a stale replica it may be a real pending move (`decide_without_pending_receipts` in the simulation).

## What failed

The first proof was a hash of the shard, keyed with the challenger's nonce. A new holder passed it without reading the shard: it
sent the challenge back to the drained node, which answers for its spare copy. The test of that drain failed with the file
deleted. The key now includes the answering node's id.

## Not solved

A holder can prove a shard and discard it afterwards; it is then one of the tolerated faulty holders. Readers and repairers do
not look for spare copies, so an operator has to copy one to its holder.
