# The aggregator: who owns the sums

## Problem
One update costs about 55 ms to receive, verify and decrypt, and 20-35 ms to add, on one core. A burst brings 40. The
GIL rules out threads: TLS is read in 16 KB records and the arithmetic runs in 256 KB blocks, so a thread would hand
over the lock every few microseconds. The last update is on the headline's critical path, so latency matters as much as
throughput.

## Options (estimated, before any code)
| Option | For | Against |
| --- | --- | --- |
| Whole updates per worker, private sums | No sharing | 120 MB of sums per worker (1.2 GB at 600 MB), a merge at the close, 90 ms for the last update |
| Stripe ranges per worker, for everything | Lowest latency, no merge | 8x the requests (9,600 a round); BLAKE3's Python binding cannot combine subtrees, so the fingerprint needs the whole payload anyway |
| **Two phases over shared memory** | A read is split only when workers are idle; each worker owns the sums of one element range | Each payload crosses memory once more |

The third was built. The norm is defined per segment so that ranges are independent (journal/40).

## No payload cache
The design keeps payloads in a bounded cache for corrections at the close. Clipping and revocation are rare, and the
store has the bytes, so a correction reads the update again. If an update that must *leave* the sums has become
unreadable, the sums are rebuilt without it. `_applied` (the multiplier with which each update is in the sums) changes in
the same step as the command is sent, so every task can be cancelled anywhere.

## Asking another aggregator
The design has an aggregator fetch an unreadable input from a peer's cache. Plaintext proves the fingerprint but not that
the shards are consistent, and a peer's "this one is corrupt" proves nothing. The peer now relays *shards*, and the asker
runs its ordinary verified read. No cache is needed, and a lying peer can only waste time.

## Excluding an unreadable input
An aggregator signs after 15 s of failed fresh reads. After a power loss everywhere, the validators can be up long
before the storage nodes, and that rule alone would have excluded the whole round. If more than a third of the inputs
fail, it waits 300 s instead.

## trimmed_mean
It needs all inputs at once: 2.4 GB at the default size, 60 GB at 100 x 600 MB. Spooling to disk would put plaintext
there. It reads every input a second time at the close, one stripe at a time, so memory is one stripe per input.
