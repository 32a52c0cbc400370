# 1340. On slow aggregator links, a decided round never ended

**Found by** a model that tested the core. With a model of 16 MB and aggregators that send 1 Mbit/s, no shard was stored after 300 s and 113 MB.

**Cause.** A holder's read of a partition had a fixed timeout. All holders read at once, so each read timed out while it advanced, and started again. Each failed
attempt of an aggregator also changed its ranking of the nodes, which then pulled further shards over the same links.

**Fix.** These reads now continue at 1 kB/s, like those of [840](840-slow-holder-and-exclusion.md) at 5. After the former timeout, the holder also reads the partition
by chunk ([1341](1341-resets-and-model-pulls.md)), and the first to finish wins. So an aggregator that trickles gains little. After an attempt that has run out of
nodes, an aggregator uses the default ranking, and its requests join the running pulls.

| Tried | Result |
| --- | --- |
| Keep the fixed timeout, and then read by chunk | The abandoned bodies apparently still filled the link, and the chunks timed out behind them: 3 shards after 300 s. |
| A minimum of 5 kB/s | At 9 kB/s for each holder on average, over half of the substitutes' reads still timed out. |

**Test.** `tests/unit/storage/test_interrupted_pulls.py`, and `test_retry_after_failed_requests_asks_only_the_default_holders`.
The reported round now ends after 222 s and 83 MB, where the 27 MB of shards need 72 s.

**Cost.** A lying aggregator can keep the buffer of an early read until the round ends. If the others fail a chunk, it can stall that pull for 1 s for each kB of the chunk. After a failed attempt, a silent default holder is asked again.
Substitutes and hedges still use a slow link, so the aggregators send several times the shards' size.
