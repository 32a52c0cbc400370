# 1360. An emptied storage node never caught up on a slow link

**Found by** a model that tested the store.

**Symptom.** With 7 members and about 3.3 MB of blocks, a node with an empty disk and 2 Mbit/s had received 60 MB after 240 s, and was not ready.
An emptied validator at 10 Mbit/s received 121 MB for a ledger of about 5.5 MB.

**Cause.** A hedge asked one more validator every 0.75 s, or every 0.25 s in consensus, although a reply was arriving. A reply cannot be cancelled once it is queued.
So all shared the link until each reached its fixed timeout, and then started again. An idle node's poll, a query and the bootstrap had fixed timeouts too.

**Fix.** The network reports whether a message of a peer is incomplete.

- While a reply is incomplete, two validators may have the request, and one more every 10 s. The first hedge is unconditional, because only a second
  source tells a slow link from a slow liar ([530](530-bounded-lag.md)). A replica applies the limit only while it does not vote or is catching up, and
  never asks a peer whose reply is arriving. That only omits requests, which the simulator's message loss covers.
- A validator's timeout starts again at 2 kB/s, for the current message and 16 MiB more. The one caller without a hedge or timeout, a node's report, now has one.
- A follower's batch has 1 MiB instead of 4. An idle poll does not restart during a reply, and a query's attempt doubles its timeout.
- The bootstrap starts each source at 64 KiB, and doubles the size after a reply within 5 s. A source still has at most 35 s ([845](845-catch-up-at-a-liars-pace.md)).

With 330 rounds and 7 members, one run each on a busy machine:

| Emptied server | Downlink | Ready after | Received |
| --- | --- | --- | --- |
| Storage node | 20 Mbit/s | 3.5 s | 3.8 MB |
| Storage node | 2 Mbit/s | 35 s | 8.4 MB |
| Storage node | 1 Mbit/s | 138 s | 17.2 MB |
| Validator | 10 Mbit/s | 8.5 s | 7.4 MB |
| Validator | 2 Mbit/s | 44 s | 10.7 MB |

**Tests.** `test_slow_replies.py`, `test_slow_messages.py`, `test_slow_sync.py` and `test_blocks_arrive_on_a_slow_link`.

**Cost.** A slow link still carries each batch at least twice. If a party asks two faulty validators first, and one sends a part of a reply, each faulty one after the
first delays that request by 10 s instead of 0.75 s. One liar's least batch in 0.75 s is a quarter of what it was.
