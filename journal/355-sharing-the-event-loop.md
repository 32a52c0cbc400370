# 355. Organizations share a server's event loop

## Problem

A server limited an organization's connections, calls and memory, but not its time. [143](143-fair-record-pool.md) left reads and the
checks of votes unlimited. A `ModelsQuery` for 1,000 rounds is a few bytes, and takes about 30 ms even on an empty ledger. A member may have
4,096 calls in progress, and all of their handlers ran in one iteration of the loop. So any member, also one that only trains, could halt
the ledger with almost no traffic. In a test with 2,000 such queries, an update committed only after the last one, and the test took 67 s.

## Options

| Option | Verdict |
| --- | --- |
| Make that query cheaper | `GetBlocks`, `ScanBlobs`, forged votes and plain decoding have the same effect |
| A rate limit for each organization | f times the rate must be well below one core, which would slow an auditor on an idle validator |
| Reads in another thread or process | It does not cover votes, and one member could still starve the others' reads |
| A quota for duplicate records | Hedged submissions and lagging validators send them too |
| **Turns for organizations beyond their share** | Chosen. No time stays unused, and no request is refused |

`network/turns.py` keeps each organization's recent time. Beyond a share of at most 2.5%, its work waits for a turn: one in each iteration,
least usage first.

- Every server charges reading, decoding and replying. A turn is the rest of one frame and 16 KiB more.
- A validator also runs each step of a handler in a turn. A cancellation waits too, or a long poll's timeout would bypass the queue.
- The replica handles all senders' events in one batch, so a validator charges them in advance, at 143's 1 ms per KiB.
- A `SyncRequest` is small and its answer is large, so a call of the replica answers only one.

## Results

Seven validators of ten ran as processes, and three more flooded each of them over four connections. The table has the seconds for each of five
rounds of ledger records. Each cell is one run on a loaded machine, so it shows only whether rounds continue.

| Flood | Before | After |
| --- | --- | --- |
| None | Not run | 0.2 or less |
| Queries | No round in 40 s | 2.0 to 2.3 |
| Forged votes | No round in 40 s | 0.7 to 1.1 |
| Sync requests and restart probes | No round in 40 s | 0.5 to 0.7 |
| Envelopes of 16 x 512 committed records | No round in 40 s | 4.7 to 13.5 |
| Envelopes of 512 committed records | Not run | 1.5 to 3.5 |

I had expected turns alone to suffice, but with the large envelopes one round still took 33 s: a turn cannot divide a frame, and duplicates
use no quota. Correct validators already sent such messages singly, so a validator now refuses an envelope with several.

In `bench --members 20 --rounds 2`, no validator or aggregator made anyone wait, and all storage nodes together queued 223 turns. I did not time
the change. New seeds of the ledger simulator passed: 1,500 with 4 validators, 400 with 7 and 60 with 13.

## What remains

These need sustained traffic, of the order that could also fill a link. Only the first was run.

- Decoding a frame of up to 16 MiB is one turn.
- A client's end of a connection takes no turns, so a lying server can keep it parsing frames of ended calls.
- Handshakes have no organization ([24](24-transport-bugs.md)).
- The handlers of storage nodes and aggregators are not charged. Their large reads have limits of their own.
