# 390. Fourth pass of the review with lying members

A model that had written none of the code reread the fixes of [375](375-turns-for-every-peer.md), [380](380-third-pass-with-lying-members.md) and
[381](381-starved-repair-queue.md). It found two serious ways to starve the repair queue, and no loss, leak or false evidence. Nothing was timed.

## Two ways to starve the queue

Each test has 60 repairable blobs behind failing ones, in virtual time. Before the fix, they were not repaired after 3,600 s.

- **Restorations.** 380 left this as minor, but it needs no unreadable blob. One member submits invalid encodings, and its own holder stalls
  `RebuildShard`. A blob counts as invalid only if all repairers say so, so these stay at the head of an emptied node's queue. The correct node
  would then be declared lost, which repairs nothing in a store without a spare node.
- **The deferred blobs.** They were in the queue's order too. A correct member with one full node is penalized beside the liar, so the blobs that
  need its other node waited behind those that always fail.

| Option | Verdict |
| --- | --- |
| A blob is invalid once over `parity_shards` repairers say so | With 2 + 4, only 3 correct ones may be left. A wrong verdict is permanent. |
| Penalize the member that stalls a restoration | It is already asked last, and nothing shows which blobs need it |
| Penalize nodes instead of members | A member has up to 64 |
| **Defer a restoration that has failed, and order deferred blobs by their last failure** | Chosen |

381 rejected this order as the only measure, because first attempts are slow. Beside the penalties, it guarantees each deferred blob an attempt,
whoever is penalized. The times are in memory, so a config change does not reset them, but a restart does.

It has two costs. Each invalid blob still takes one timeout of a slot before later blobs start, so very many can outlast `lost_after_seconds`. A restoration
that fails by chance waits for the end of the pass.

## Minor

| Item | Reason |
| --- | --- |
| A node without its database deletes a file of a later generation | The node has itself failed. A test shows that it queues the shard for restoration once it is assigned. |
| A liar that refuses restorations at once | In a test it only delayed the later blobs |
| A liar can get correct sources penalized, by draining its node during a `RebuildShard` | From reading. It costs a config change, and only affects the order. |
| A member that serves a needed shard just before each timeout gets no penalty | From reading. Each such blob is repaired, and has the least redundancy. |
| Stalled challenges delay collection and erasure | From reading. An erased file precedes the others in the next page of 256. |

## Second reading

27cf5e0 and e92aeed do what they claim. `counts[-2]` exists, because a config has at least 4 members.

In 59a6b56 to d584ece I found no fault. I checked each lock and semaphore that a handler takes: it belongs to one organization or key, or is taken in
`run_outside_turns`. The exception is the shared write that 375 lists. A model's pull and the read of model 0 run outside the handler. A handler
without a body owns nothing before its first step, and one with a body starts before its cancellation.

Reading the aggregator's input table, forwarding and distribution, the relays, the client's reads and the audit backlog found no starvation.
