# Repair without a coordinator

## Who repairs

A year in, each node has about 8,000 blobs to repair first and 90,000 for which it is a later choice. The design's "next holder takes
over on timeout" would duplicate nearly everything, because a correct repairer needs an hour for its queue. Asking it for its
progress lets a liar stall repair. So relocation records are signed by their repairer, and a holder keeps its turn while the ledger
shows its progress: for 45 s after each record, and for 2 hours at most. An unreachable holder is skipped at once.

## Measured

`python -m benchmarks.repair loss`: 4 shards of each of 42 blobs of 60 MB (1.0 GB), 14 holders, 40 validators. The time runs from
the first declaration to the last relocation's commit. Tahoe-LAFS repairs the same loss of 40 updates, alternating on the same idle
32-core machine.

| | Seconds | CPU s |
| --- | --- | --- |
| Tahoe-LAFS 1.20.0 | 4.58, 5.16, 4.67 | 92-96 |
| fedvault at commit e60042c | 3.31, 3.05, 2.69, 2.24, 2.53, 2.74 | 14-16 storage, 7-11 validators |

The medians differ by 1.7x, short of the 2x goal, at a quarter of the CPU time. Only 9 of 32 cores are busy: the 10 surviving
holders are both the sources and the repairers. 360 ms of storage CPU for each blob is also more than twice the estimate of 140 ms
(85 for TLS, 55 for hashes). The first touch of fresh huge pages (journal/52) is the likely rest; that is not confirmed.

Three changes followed. **Their gains are not measured**: the only machine available had a load above 100, where the same code took
from 4.9 to 10.1 s.

- Sources are hashed only in the first stripe, or after a mismatch. Every rebuilt chunk is compared with the verified table, so the
  result is as safe. By count, this takes 52 of 162 hashed MB off each blob, all of it from the repairer's event loop.
- A node keeps up to 96 MiB of buffers while repair traffic lasts. With 20 MiB, the 20 MB window evicted every other buffer.
- The last batch commits at the next 0.25 s tick. Before, a repairer could finish during a 1 s wait and sit it out.

`python -m benchmarks.repair storm` compares rounds during a repair with healthy ones. It has run only at 20 members and 3.7 MB on
an overloaded machine, so it shows that every shard is restored, and nothing about the 1.25x goal.

## Bugs

- **A 45 s stall.** Two of the first three benchmark runs took 47.4 and 47.6 s, which is the takeover timeout. A partial repair had
  moved shard 0, which made its new holder the blob's repairer. That node's queue had been empty, and only damage or a config change
  woke it. Any block that leaves its queue non-empty now does.
- **Blobs read twice.** The same runs made 61 to 70 reads of 42 blobs: repair began at the first of four declarations. Planning now
  waits until node states have been stable for 0.25 s. All six runs above made exactly 42.
- **Starvation**, found by rereading: unreadable blobs have the least redundancy, so they led the queue and were retried before every
  repairable one. A blob is now skipped while too many of its holders are known to be down.

## Yielding to rounds

A low thread priority would stall the whole node whenever that thread holds the GIL, and a separate repair process would add 160
processes. Neither was built. Repair pauses between windows of 2 MB from each source, and a busy source delays repair reads, so a
repairer with no round traffic of its own also slows. Repairers submit records at multiples of 1 s of Unix time, because a block
costs the 40 validators about 0.3 CPU s however little it holds.
