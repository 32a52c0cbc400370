# 1500. `submit` failed with `no_capacity` while a reinstatement was pending

Revises [1460](1460-an-unreachable-node-exhausted-its-budget.md) and [1450](1450-second-reading-after-1380.md).

**Found by** `test_declared_nodes_return_at_once_when_another_node_is_down_or_full[True]`, which failed 3 of 16 runs under load after 1460.
That change added a wait to the test, which hid the bug. The test has its earlier form again.

**Symptom.** Of 8 nodes for blobs of 6 shards, one was full, and two were declared lost and running again. `submit` ended with `no_capacity` after
0.5 s, although the two return within a minute. With a node that is down instead of full, it retried and succeeded.

**Cause.** A repeated upload's `no_capacity` was final ([761](761-retries-and-the-upload-quota.md)), and counted only the active nodes.

**Fix.** If the validators have declared any node, the client first runs their probe and predicate for an early reinstatement. If a blob fits only
with declared nodes that are ready and not full, it waits until the ledger changes one of them, and repeats the upload. Otherwise the error is final
as before. A node can lie in its status, so all waits of one submission end after 120 s. A timeout during the wait has the code `no_capacity`,
and names the nodes.

**Test.** `test_submission_waits_only_for_a_reinstatement_that_gives_room` holds the reinstatement back until the client waits. It also requires the
error if the declared nodes are down, are full, or never return. Without the wait, its last submission fails with the symptom.

The restored test, four runs at a time on 4 cores with 24 busy processes:

| Product | Failed runs |
| --- | --- |
| Without the fix | 3 of 16 |
| With the fix | 0 of 32. The client waited in 7. |

With 6 busy processes, none of 16 runs failed without the fix, and none of 40 with it.

**Cost.** While the validators have declared a node, the error of a full store follows one status request to each node. That takes 10 s if one is
silent. A declared node that seems ready and does not return delays the error by 120 s.
