# 1400. A lost region stayed unrepaired in a small store

**Found by** a model that reran the scripts that had passed on release 0.2.

**Symptom.** 7 members with 4 nodes each lost a region of 8 nodes. The validators declared 6 lost, and blobs stayed degraded until the dead
members' owners declared the other two. That breaks promise 7.

**Cause.** The floor of [520](520-nodes-return-by-themselves.md) refused a second member's declaration if it used the slots of a spare member. It
protected submissions during the waits of returned nodes, but a dead node takes no shard whether it is declared or not.

**Fix.** In version 3, the floor moves from the validators' declaration to the wait.

- The validators may declare a node unless that adds a missing slot for the narrowest stored code. If each dead node that stays active has a slot
  that a blob needs, the moves already fill every running node's slot. The old rule also refused a node with an idle sibling while no blob fitted.
- Such a node has no wait while another member's node is temporarily lost and its return adds a slot that a blob lacks with some member down.
  The slots are a matroid's rank, so if no single node adds one, no set of nodes does.
- A node's own declaration always has a wait, so it keeps the floor, now with the same predicate.

| Rejected, on paper | Reason |
| --- | --- |
| Only [early reinstatement](1057-early-reinstatement.md) | After an outage, one node that is ready and refuses shards would stop submissions for the whole wait. |
| No wait while the store has no spare member | A small store would never damp a single node that fails repeatedly. |

**Test.** `tests/unit/ledger/test_node_states.py`, `tests/simulation/test_node_outages.py`, and
`test_two_dead_members_are_repaired_without_their_owners_if_no_spare_member_remains`.

**Cost.** While two members have lost nodes and no member is spare, a node that fails repeatedly returns at once each time. Each declaration still
takes `lost_after_seconds`. The predicate looks at each absent member instead of the worst, so it refuses a few more of the nodes' own declarations.
