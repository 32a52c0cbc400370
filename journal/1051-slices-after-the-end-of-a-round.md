# 1051. A cancelled read could leak an aggregator's memory budget

**Found by** a model that read the aggregator's code. It was not seen on a cluster.

**Cause.** A round's `SliceStore` is closed before its cancelled reads have ended. A slice that one of them then stored counted against the
shared budget until the next restart, so later rounds spilled to the disk sooner.

**Fix.** A closed store keeps nothing.

**Test.** `test_closed_store_takes_nothing_from_the_budget`. **Cost.** None.
