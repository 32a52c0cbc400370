# 2501 A false outage of an archive

## Problem

Journal 2500 gave a node that claims an outage of its archive a day without moves, and said that a liar gains that day. A review
found that it gained more, and that honest nodes were excused for too much.

| Fault | Found by | Rule |
| --- | --- | --- |
| Each validator's day started with the node's claim to it, and a day without a claim renewed it. With claims to the validators in turns, a quorum would never vote. | Reading; a unit test shows one validator withdraw its vote on the second day | The day starts with the first failed challenge, whatever the node claims. Only a day without one renews it. |
| The claim excused every shard, so a liar could discard the shards that it received meanwhile. | A lying node in a cluster | Only blobs certified before the first failure are excused. |
| An honest node that lost its disk during an outage kept its shards for a day. | A cluster with a stopped MinIO server | A failure is excused only if the node's answer for that shard blames the archive. Repairers do not wait for a node that reports damaged shards. |
| Repairers waited for the nodes of up to three members at once. | Reading | They wait only if a blob's shards to move are all at one member. |

## Rejected, and not built

- Renewing the day only when an excused shard passes a challenge. The liar could still use each validator's first day in turn.
- Excusing only shards older than `--archive-after`. The ledger does not know that option, and a half-full disk moves younger ones.
- A time limit for the repairers' wait. When it ends, the history fills the other disks and stops the rounds, as in journal 2500.

## What remains

The repairers' wait has no time limit, which release 0.3 did not have. It is a known issue, and docs/limits.md states a liar's gain.
The grace period is in memory, so a validator's restart renews it. A node that loses its disk during an outage cannot tell which
shards are archived, so all of them can move.
