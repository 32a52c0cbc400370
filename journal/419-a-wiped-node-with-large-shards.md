# 419. A wiped node with large shards

## Problem

At 33abd56, a history run with seed 41002 (7 members, 1 lying, 60 MB, continuous load) failed `losses` and `repair`. Two honest nodes, one wiped and one
rolled back, were declared lost, although the checker measured outages of 29 and 30 s against a `lost_after_seconds` of 39. No data was lost.

I suspected that day's changes to the repair queue ([395](395-bound-on-the-repair-queue.md)), which defer a failed restoration, and then the lying holder.
So I ran the same seed on the same commit, and listed every node's shard files each second. The wiped node was declared lost again.

| Node | Missing | Restored | Rate |
| --- | --- | --- | --- |
| Wiped | 1,620 MB | 380 MB in the 46 s after its last start | 8.2 MB/s |
| Rolled back | 470 MB | 405 MB in 61 s, of which it was cut off for 10 | 7.9 MB/s while connected |

Both guesses were wrong. While rounds run, repair gets 8% of the member's link, which is 10 MB/s, and the nodes reached four fifths of that. At the
manual's upper limit, a tenth of the link, the wiped node needs 130 s. So `losses` demanded what the pacing forbids. [315](315-concurrent-restorations.md) had
predicted this failure, and the two earlier passes at that size ([365](365-history-runs-under-continuous-load.md)) did not disprove it.

`repair` failed as a consequence: the checker scrubs each damaged node, and a scrub fails if the node is declared lost before its shards are back.

## Options

| Option | Verdict |
| --- | --- |
| Restore at full speed | Any member could then slow every round with false reports of damage ([230](230-pacing-by-bytes.md)) |
| Validators credit a node's progress | An empty node with 1.1 TB would stay active for at least 2.5 hours, while a declaration spreads its repair over all links. A liar could store almost nothing and restore a little |
| A longer `lost_after_seconds` in the scenario | It would excuse every wrong declaration of that length |
| `losses` accepts any declaration while shards are missing | It would have hidden the slowness of 315 |
| **An outage includes the least time in which the damaged bytes can arrive** | Chosen |

The injector lists a node's shard files at its kill and at its start, so the bytes are not the product's claim. The rate is the manual's tenth of the link,
not the measured one. The node of 315 lacked an estimated 70 shards of 1.3 MB, which adds 7 s to an outage of 12 s, so that run would still fail. Below
62 MB of damage, which is 200 shards of the default update, the time is within the 5 s that a restart already had.

`repair` now accepts that one error of a scrub if the ledger has the node as lost. It still requires every shard on an active node, and `losses` judges the
declaration.

The run also showed a wrong message. The scrub said that the repair "will be retried", but a lost node restores nothing. It now names both cases.

## What remains

[423](423-second-reading-of-the-damaged-nodes-outage.md) tightened this rule, and found that the 10 MB/s come from the limit on concurrent requests, not from the damaged node's link.

The rule gives no time for a lying repairer, and one paced 60 MB blob takes 24 s. So a correct node with little damage can still fail `losses` at that size.
