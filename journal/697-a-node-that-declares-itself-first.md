# 697. A node that declares itself before it is challenged

**Found by** CI, where `test_node_that_discards_its_shards_is_caught_by_challenges` failed once with no failed probe.

## Cause

The test makes a correct node unable to store or read, waits until it is lost, and requires a failed challenge. Since [520](520-nodes-return-by-themselves.md), that node declares itself
lost after half of `lost_after_seconds`, here 1 s. In the failed run's log it did so 1.3 s after the damage, and no other node had challenged it yet. The product was right.

The test had also become weaker without a change: it passed if the node declared itself and one probe failed, although the validators never voted.

## Fix

In that test no node declares its own state, like a liar or a node of 0.2. Its limits and assertions are unchanged, and only challenges can now satisfy them.
`test_correct_node_that_cannot_store_its_shards_is_replaced` keeps the case of a correct node, for either declarer.
