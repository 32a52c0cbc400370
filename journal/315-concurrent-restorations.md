# 315. An empty node asks more repairers at once

## Problem

[230](230-pacing-by-bytes.md) removed the restorations' timer of [213](213-restoration-and-memory.md), and did not repeat the history run that had led to it.
At db7e56c, that run (seed 9100, 13 members, 2 lying, 8 MB, now with a second task) failed `losses` again: a wiped honest node was declared lost
44 s after its kill, and 32 s after it was ready. No data was lost.

The access logs show about 25 `rebuild_shard` requests of that node in those 32 s. I estimate that it had held 70 shards. During a round, each repairer reads at 8% of
its rate, so an 8 MB blob takes it 3.2 s. The damaged node had 6 jobs, which waited for other nodes' pacers, while the shares of about 40 nodes were unused.
That limit was chosen for moves, which read `data_shards` shards. A restoration receives one.

## Options

| Option | Result |
| --- | --- |
| Bring back the period at full speed | Not built: it can cover a round's close, and any member can start it with a false report |
| Restore a challenged shard first, and count that as a passed check | Not built: a large empty node would never be declared lost, although that repairs it hours sooner |
| Let `losses` accept a declaration while shards are missing, as the manual does | Rejected: it weakens the check, which had found a real slowness |
| A restoration counts as 1 / `data_shards` of a job | Chosen. No repairer's share changes |

[212](212-independent-check-with-large-updates.md) had rejected more requests as too small a gain. It counted the repairers of one blob, but different blobs have different holders.

The shards of all requests are limited to 240 MB, or to 6 shards if that is more. With 10 + 4 shards that is 60 requests for 8 MB blobs, 39 for 60 MB and 6 for 600 MB.
By calculation, 39 paced repairers fill 8% of the damaged member's downlink if each member has four nodes, and 31% if each has one. I did not time a round during a restoration.

`test_restorations_are_limited_by_the_bytes_that_this_node_receives` failed before the change. [316](316-independent-check.md) has the history runs.

## What remains

The checker's `lost_after_seconds` is 39, and one paced 60 MB blob takes 24 s. So `losses` can still fail after a wipe under continuous rounds of that size, or with a
long history. The default is 1,800 s, and for a node with a long history the declaration is the faster repair.
