# 361. A member with many nodes

## Problem

An upload ended once more than `parity_shards` nodes had refused, because that many cannot all lie. But the tolerance counts *holders*, and
one member can register 64 nodes alone. They need no disk, only a refusal. A refusing node ranks last for 30 s, so retries made progress only
if they met all such nodes in that time, and the liar chooses how soon it refuses.

The table is from virtual time, for a model's upload with a retry after 0.5 s. A correct node answers after 0.7 s, and one member has 64 nodes.

| Members, code | Refusal after, s | Before: attempts, s | After: attempts, s |
| --- | --- | --- | --- |
| 4, 2 + 4 | 0.5 | 12, 31.2 | 1, 1.2 |
| 4, 2 + 4 | 1.0 | All 499 failed | 1, 1.7 |
| 40, 10 + 4 | 1.4 | 2, 9.6 | 1, 2.1 |

So one member could halt a small consortium's rounds, and delay each upload of a large one.

## Decision

Within an upload, nodes are ranked first by the failed or late nodes of their member, as the repair already did. At most `member_cap`
refusals of one member count. A liar then costs one attempt for each of its slots.

| Rejected | Reason |
| --- | --- |
| Skipping a member after one failure | A small consortium needs the other node of a correct member |
| Remembering a failure for the whole member, across uploads | One node that is down would move its member's load to the others |
| Fewer nodes for each member | With the default of 4, two members can still have 5 refusals |
