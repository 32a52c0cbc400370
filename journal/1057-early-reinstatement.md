# 1057. No update was saved while returned nodes waited for their reinstatement

**Found by** a model that tested the core against its promises.

**Symptom.** Of 8 nodes for blobs of 6 shards, two were declared lost and had returned, and a third went down. Every `submit` failed until
the wait ended, which takes up to a day.

**Cause.** The ledger waived the wait only if the active nodes lacked room. The third node stays active, because its declaration would leave no room.

**Fix.** A node that the validators have declared probes the active nodes in each probe interval. If those that answer lack room, it
requests votes with another tag, which each validator gives only if its own probes agree. A record with such votes needs no wait.

| Rejected, on paper | Reason |
| --- | --- |
| No wait while the store has no spare member | A small store would never damp a node that fails repeatedly. |
| Trust the node's probes | A lying node could skip every wait. |

**Test.** `test_early_reinstatement.py` in `tests/unit/storage` and in `tests/cluster`.

**Cost.** `own_node_state`, a record of version 3, has one more field. A waiting node opens a connection to each active one in each probe interval.
A node that has declared itself lost still waits, and so do all if an active node is ready but refuses shards.
