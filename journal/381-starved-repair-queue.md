# 381. A member that starves the repair queue

## Problem

A pass over the queue starts again at its head after 30 s, and a failed blob is due again within 30 s. So blobs that always fail kept a repairer from
all later ones. One member can cause such blobs after any ordinary loss of a node:

- It stalls the uploads of shards that only it can take within the caps. With the default code for 4 members, that is every blob without a shard on it.
- It withholds its shards of blobs that have no other redundancy left.

The later blobs stayed degraded without bound, and losses added up. Where other members could take a shard, a member with many nodes still got most
first attempts, because failures were remembered by node, and slow successes not at all.

The table is from virtual time. Each case has 60 repairable blobs, and one faulty member of 4 with 32 nodes.

| The member | Before | After |
| --- | --- | --- |
| Stalls uploads of 60 earlier blobs | Repairable blobs remain after 600 s | None remains |
| Stalls the upload of each blob's second shard | 47 blobs have no shard moved after 600 s | None |
| Stalls, refuses or corrupts reads of earlier blobs | Repairable blobs remain in each case | None remains |
| Stalls uploads, or answers just before the timeout | It gets 58 or 59 uploads | At most 12 |

## Options

| Option | Verdict |
| --- | --- |
| Resume each pass where the last ended | Each failing blob still costs up to 8 timeouts, and a repairer can have thousands |
| Try blobs that have failed last | The same for their first attempts, and any config change resets the failures |
| Pause all transfers with a failing member | A correct member with one bad node may be the only recipient |
| Give such blobs half of the slots | If all blobs are such, each scan of the queue starts only 3 jobs |
| **Defer the blobs that need a failing member to the end of the pass** | Chosen |

A member that made a repair fail gets a penalty of 8 times the wasted time, and at least 64 s. Meanwhile, shards that can move without it do so, and
blobs that need it start only when no other blob is due. A slow upload only ranks its member last, because on slow links every upload is slow.

## Cost

A blob with two missing shards may be read twice. Deferred jobs can occupy all slots, so a new loss may wait for their timeouts once.
