# A follower's lag is bounded by others' replies

## Problem

The validator that had answered last was asked first. A liar won one race, and then answered each poll just before the hedge with only
the next block. Every reply was valid and in time, so nobody else was asked. [412](412-replies-of-one-validator.md) had checked the content of one validator's
replies, and not their rate. With 4 members and one liar, one run each on a busy machine:

| | Before | Now |
| --- | --- | --- |
| A suspended aggregator reads an update from 20 s after its suspension | The whole plaintext | Refused |
| Close-to-model after 100 blocks | 59.0 s | 0.3 s |
| Time to saved in the next round | 62.6 s | 0.4 s |

## Options

Only the chosen ones were built. The others failed on paper.

| Option | Result |
| --- | --- |
| A fixed order, with the own validator first | Necessary, not sufficient: a trainer-only member or an auditor then has one fixed validator, which may be the liar |
| Move a validator to the back when another overtakes it | Long polls are overtaken by chance, so the liar reaches the front, and stays there |
| Race the first validator against a rotating one | The liar answers a moment sooner with one block, which cancels the other request |
| Let each poll start at the next validator | A WAN round trip more for each step of an aggregator's critical path |
| A read barrier every few seconds | 160 idle nodes would send 6,400 requests each time |
| After a reply, ask the next validator in turn for a later head, in the background, at most once a second | Chosen. No reply can cancel it, its usual answer is `None`, and an idle follower sends nothing more |

The check adopts the head, so every loop on `wait_for_head` jumps forward with no change of its own. A batch of blocks must now be full,
or reach its own anchor and the newest known head, which covers storage nodes and exports. Hedges continue their rotation across calls:
an idle node had always asked the same two validators. A request could also restart a node's idle poll before its hedge, again and again.
A poll now ends only after it has asked a second validator.

The price: a silent first validator costs 0.75 s for every request, and not only for the first. The [ping](531-end-to-end-ping.md) marks a
paused one as down after 7.5 s, and it is then skipped. The bounds in `docs/limits.md` are calculated, for liars that follow each other in
the order.

## The barrier before a read

That bound is minutes for an idle node, which is too long for an access check. So a node needs a barrier of the last 10 s before it serves
another member's update of a round that it has not seen end. The barrier starts when an upload is admitted, and again once it is 5 s old
and reads continue, so the aggregators do not wait for it.

Refusing every such read without a quorum would have made saved updates unreadable during an outage. Serving after a timeout would have
made the check a guess. But there is an exact fact: a replica that has an update's certificate also has every suspension that preceded
the update. So without a quorum, a node serves exactly those.

Nodes now keep a connection to every validator, because 40 handshakes for each barrier would cost more than the barrier. With 40
validators and an empty round, one barrier used 8.5, 9.6 and 10.1 ms of the reader's CPU time, and 40, 44 and 45 ms of all validators'
(300 barriers each; load average 65 on 32 cores). A round of 40 spread uploads has up to 560, or 0.7 CPU seconds for each member
(calculated). Replies are now [headers](640-asking-only-a-quorum.md).

## A barrier confirmed a head that nobody had

`read_barrier` counted replies, and returned the newest known head, also one from the cache. After all validators were restored from a
snapshot at height 15, `doctor` said "a quorum confirms height 25". The highest verified reply of a quorum is at least as new as anything
committed before, so a lower one proves the loss, and is now an integrity error. After a block that ends an epoch the barrier only waits,
because the new quorum need not include a finalizer of that block.

Two cases stay undetected, both beyond the tolerance. A home caches its head only when the config changes; a write for each round would put
two syncs into every process at the end of the round. And a restored ledger that has grown past the cached height would need an ancestor
proof in every barrier.
