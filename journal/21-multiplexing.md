# Bodies, cancellation and flow control on one connection

## Problem

Votes, long polls and 60 MB bodies share one connection per peer. Readers hedge and reuse buffers, so a cancelled
call must release its buffer at once. A storage node must authorize an upload and supply an aligned buffer before
the body is read, and it may have to wait to do so.

## Decisions

These were decided by argument; only the chosen designs were built.

**Fragments.** A body is sent in 256 KiB `DATA` frames, and messages go first. A fragment is encrypted in one
synchronous step, so a body can be dropped between any two steps. The receiver discards frames of unknown calls.
Closing the connection on cancellation would be simpler, but would fail the peer's other calls on every hedge.

**Oldest body first**, not round robin: the first stripe completes as early as possible, which is what a pipelined
reader needs. A queued call then shows no progress of its own. Hedging times transfers against each other instead, and
the byte counters that were built for it found no user (journal/91).

**Cancellation is synchronous.** `Task.cancel` calls the `cancel` of the future that the task awaits, and ours
detaches the buffers there. A `finally` block would run one loop iteration later, after a possible write into a
buffer that the caller has already reused.

**A 2 MiB window for bodies that the server has not yet accepted.**

| Option while `allocate_body` waits | Drawback |
| --- | --- |
| Stop reading the socket | Blocks the connection's other calls and the cancellation; the kernel's user timeout then closes it |
| Send nothing until the server accepts | One more round trip (20 to 80 ms) for each upload |
| Buffer whatever arrives | Unbounded memory |
| **Send up to 2 MiB, then wait** | Up to 2 MiB is copied twice if the allocation is asynchronous |

A member that sends to 14 holders over 1 Gbit/s moves 0.7 MB per connection in 80 ms, so the window does not stall.
A refused upload wastes at most the window. A synchronous `allocate_body` avoids the copy.

**Trickled bodies.** A deadline per body would punish a body that waits its turn. Only the oldest accepted body of a
connection must advance, by 256 KiB in 15 s; otherwise the connection is refused and all its buffers are released.

**Unauthorized keys** get one `ERROR` frame, and nothing that they send is parsed. The connection stays open for up
to 2 s, because closing a socket with unread data resets it, and the client could lose the reason. An explicit
acceptance frame would cost every honest connection a round trip.
