# 904. The larger repair reserve after a drain is no bug

**Found by** a model that tested [743](743-reserve-within-the-caps.md), by calculation.

After a member's drain, a small store's reserve can rise to a third, and updates are refused sooner. `compute_reserve_fraction` gives a third when the caps leave a shard
two nodes to move to. Those two must then take all shards of a lost node: each is filled to a fraction f, and needs f / 2 more, so f is at most 2/3. A smaller reserve would
accept updates whose repair does not fit. The refusal is `no_capacity`, it loses nothing, and `docs/storage.md` states the larger reserve, so the known issue is deleted.

Restoring a shard too slowly makes a node declare itself lost. That is also as designed ([520](520-nodes-return-by-themselves.md)), and no longer listed.
