# 211: The repair reserve of a small store, and pushed updates

## The repair reserve

**Problem.** `test_full_store_refuses_updates_but_finishes_rounds_and_repairs` failed once in a full run: a shard of round 1 was still on the lost node
after 180 s. Alone it passed 4 of 4 runs, but it checked only that one blob. In 3 of 3 runs that counted all blobs, 1 or 2 of the lost node's 19 to 21
shards had not moved after 5 s. The first run's repairers logged `no node took 1 of its shards`.

**Cause.** Updates left a constant 10% of each node for repair, which was sized for 160 nodes. The test has 8 nodes and 6 shards a blob. A node took
updates up to 20 shards and repairs up to 23, so 7 full nodes had 21 slots for 20 shards. Each shard can move only to the 2 nodes that lack its blob, and
the last ones found both full. The order of repair decided only which blobs stayed degraded.

| Guess or option | Result |
| --- | --- |
| Unassigned shards use the reserve | A small part: at most 1 on a node after the repair |
| `max_file_bytes` is too large for the slice format | No. It lowers the limits of updates and repairs equally, so the 3 slots between them remain |
| Repair in a fixed order | Rejected: the test would pass, and other blobs would stay degraded |
| Let repair use the model reserve | Rejected: a round could then not end, and the reserve is 2 shards at any capacity |
| Derive the reserve from the node count | Chosen |

**Rule.** With N nodes and n shards a blob, s = N - n nodes can take a lost shard. Either of two fractions suffices in any order of repair:

- 1 / (s + 1): the reserves of s nodes hold all shards of one node.
- s / N: a node can hold a shard of every blob in the store.

The reserve is the smaller one, and at least 10%. That is 25% in the test, and 10% as before with 9 or more spare nodes. A loss does not lower it.
The bound assumes equal capacities and caps that exclude no spare node. Models stored after a node refuses updates use part of it.

**Checks.** The cluster test now also requires every blob to be repaired, and passed 15 of 15 runs. With the constant 10%,
`test_full_store_has_capacity_for_every_shard_of_a_lost_node` failed for 7, 8, 9 and 12 nodes.
