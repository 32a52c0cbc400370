# 1440. On slow aggregator links, every spare node pulled a shard

**Found by** a model that tested the fix of [1340](1340-slow-links-and-model-pulls.md). The round's duration grew with the number of storage nodes.

**Cause.** A request for a pull shows no progress. It was hedged after a few seconds and timed out after a fixed time, while its pull continued. Each replacement
started another pull over the same links. Nothing ended a pull when its round ended.

**Fix.** An aggregator computes how long all shards take at the declared `link_mbit`. If 4 times that exceeds the request's timeout, the difference is added to the
timeout and to the hedge's delay. At the default rate it is always 0. The rate is the highest of the `aggregator_threshold` slowest, so liars cannot lower it.
A node also cancels a pull once the round has ended without assigning that shard to it.

With 7 members and an adapter of 16 MB, one run each on a busy machine:

| Nodes | Aggregator's link | Round, before and after | Sent | Files for 14 shards |
| --- | --- | --- | --- | --- |
| 28 | 1 Mbit/s | 389 s, 197 s | 145 MB, 74 MB | 29, 14 |
| 56 | 3 Mbit/s | 188 s, 72 s | 212 MB, 80 MB | 37, 14 |

**Tests.** `test_each_shard_is_requested_once_while_the_declared_links_send_it`, `test_declarations_below_the_aggregator_threshold_extend_no_request` and
`test_pull_outlasts_its_round_only_on_the_shards_holder`.

**Cost.** On such links, each holder in turn that withholds its receipt delays the round by that difference: about 200 s in the first row, and 45 s in the second.

**Open.** The aggregators still send over three times the shards' size. Spare nodes still pull if a slow link is not declared, or if the difference is 0, as at
20 Mbit/s for this adapter. That needs a reply with the pull's progress, which a liar must not be able to feign, and was not attempted.
`test_each_model_shard_is_requested_once_on_undeclared_slow_links` shows it.
