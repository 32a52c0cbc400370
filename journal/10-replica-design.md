# One pure replica, and what is on a block's critical path

## Problem

A round needs at least three sequential blocks (updates, close, model), and a round of tiny updates at 40 members
must take under 0.5 s. The same code must also run in a deterministic simulator.

All figures in entries 10 to 13 come from `python -m benchmarks.consensus`: 40 validator processes with TLS and
`fsync`, updates with 14 receipts, no storage nodes, on a 32-core virtual machine that other work was also using.
The load average before each run is given, because it moves the figures by up to 60%.

## Decisions

These were decided by argument; only the chosen designs were built.

**A batch of events per call.** `receive_*` methods only store; the rules then run once over the whole batch, without
remembering what triggered them. One call gives one `fdatasync`, and a restart needs no rules of its own for votes
that were due before the crash.

**A validator counts its own vote in the next call.** Counting it at once would let a certificate, and through a commit
a client's proof, contain a signature that is not durable yet. The next call follows immediately.

**The proposal leaves before the leader's `fdatasync`.** It is not a vote, and a second proposal after a crash cannot
get two votes from anybody.

**An empty block waits.** Rule 7 asks for a block whenever the parent is notarized but not finalized, which is true
at the start of every view. Taken literally, an empty block follows every real one and delays the next record. The
leader therefore waits a quarter of the timeout for the finalization.

**Disk writes block the event loop.** A writer thread would need a "durable" event and more states. What arrives during
a write forms the next batch.

## Result

| | Load 5 | Load 34 |
| --- | --- | --- |
| 40 updates, close and model (10 rounds) | 215 ms (198-234) | 350 ms (303-392) |
| One update in one block (20 blocks) | 29 ms (26-39) | 40 ms (34-66) |
| CPU of all validators per round | 4.6 s | 5.3 s |
| Idle, all validators | 0.33 cores | 0.39 cores |
| Largest validator | 55 MB | 55 MB |

A profile of one validator over 10 rounds has 876 signature checks a round at 96 µs each. About 615 are the records'
own and 235 are votes; that is 43% of the time in the replica's task. The 74 `fdatasync` calls took 2.7 ms each.
The leader checks a burst of updates first and the others afterwards, so those checks are on the path twice. Sending
every update to all validators would overlap them, for 1,560 more messages a round. It was not tried.

The design estimated 0.30 to 0.37 CPU s per block; the real service needs 0.67 for a block with one update.

## The close in the very next block

A close vote may be signed only when the updates before the cutoff are committed, which puts the close record two
message delays behind the earliest block that could carry it. Signing earlier is unsafe: if the block with the last
update is nullified, a leader holds a close without it. So the vote has a flag, `is_complete`, and the ledger accepts
such a close only where every member has a certificate. That vote travels with the `notarize` vote.

Three alternating pairs of 6 rounds at load 33 to 49 gave medians of 383, 402 and 389 ms without it and 374, 331 and
368 ms with it. The direction is consistent, but the size is within that machine's noise.

## Background records

Found by reading the repair records, not by a measurement. In a repair storm 160 nodes each keep a record of 65
signatures pending. In FIFO order an update waits behind 10,000 signatures; every new leader verifies all of them on
arrival; and rechecking the pool at each commit overflows the signature cache. Now a round's records go first,
background records have a byte budget per block, and only the front of their backlog is checked.
