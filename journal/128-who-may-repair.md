# Who may read a blob for a repair

## Problem

Any active member's storage key could read any shard ([127](127-challenges-without-ciphertext.md) has the count). Requiring a due
repair is not enough: a member can drain its own nodes, or claim that its disk is empty.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Sources send masked terms that sum to the missing shard | Nobody would see a blob. But a masked term cannot be checked, so finding a lying source takes up to 286 subsets of 10 from 13, and each lost shard needs its own 10 reads. |
| Former readers never repair | After `update_readers` goes from `members` to `auditors`, some blobs have no other holder |
| Former readers may repair after a delay | A large repair lasts hours, so every useful delay expires. Each source would also need its own timer. |
| Prefer members that never had the key, also over current readers | With 3 aggregators among 7 members, 4 links would do all the work, to hide what the aggregators see anyway |
| **A function of the config and the blob's entry** | Chosen: sources, new holders, validators and the repairers' turns all use `select_repairers` |

It ranks the holders: other members first, then the member whose shard alone is missing, then former readers. It adds a rank only while
the holders outside the ranks so far still have `data_shards` shards. If they have fewer, the failure of every selected repairer
would make the blob unreadable anyway, so excluding the others costs no safety.

## Damage

Nobody can check that a disk is empty. So the damaged node signs a permission for one repairer, which rebuilds that shard and returns
it. The node asks the member on which it has spent the least time, which gives a stalling member only an equal share without a timer.

## Former readers

`Config.former_readers` has each one's last round. It has no first round: a new aggregator can get an earlier generation to end a
stalled round. Version 1 names readers only by key, and storage nodes replay without history. I first matched the keys of the genesis and of the
last config, which misses a later aggregator that replaced its key twice. The upgrade record now carries the readers of every round's config.

## Measured

One machine with 32 cores and a load of 17 to 29 from other work, so the times show only that nothing collapsed. Each cluster had 2 nodes
per member. One node was wiped and restarted; then another was wiped and declared lost. The parent commit and the change alternated.

| Cluster | Case | Shards | Before: s; CPU s | After: s; CPU s |
| --- | --- | --- | --- | --- |
| 10 members, 2 KB | Lost | 224 to 245 | 1.1, 1.0, 0.8; 6.6 to 6.9 | 0.7, 1.1, 0.8; 6.9 to 7.6 |
| | Wiped | 209 to 236 | 2.6, 2.1, 1.9; 4.7 to 5.2 | 2.6, 2.7, 2.5; 7.2 to 7.9 |
| 10 members, 19 MB | Lost | 36 to 42 | 0.8, 1.1, 0.9; 6.2 to 6.8 | 0.9, 1.1, 0.8; 4.9 to 6.1 |
| | Wiped | 29 to 45 | 2.1, 1.9, 1.9; 2.5 to 3.8 | 2.2, 2.7, 2.4; 5.2 to 6.4 |
| 5 members, 2 KB | Lost | 44 to 52 | 0.9, 0.5, 0.3; 1.1 to 1.2 | 0.5, 0.3, 0.5; 1.0 to 1.1 |
| | Wiped | 44 to 53 | 0.6, 0.6, 0.6; 0.5 to 0.6 | 0.7, 0.7, 0.6; 0.9 to 1.1 |

A wiped node takes about a quarter longer on loopback, and over half more CPU time. By count its link now receives 1 shard for each, not 10;
I did not measure that between machines, nor anything at 40 members.

## At 40 members

`python -m benchmarks.repair`, a4e2dce against 54ae942, alternating on a 32-core machine that ran nothing else. Every rebuilt file matched.

| Seconds | a4e2dce | 54ae942 |
| --- | --- | --- |
| `loss`, the last repeat of three runs | 1.92, 2.02, 2.01 | 1.80, 1.98, 2.13 |
| `storm --history-rounds 2 --repeats 1`: 8 nodes, one run | 4.72 (268 shards) | 4.79 (265) |
| The same: a region of 28 nodes | 8.13 (765 shards) | 8.69 (792) |
