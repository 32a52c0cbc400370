# The time to saved on separate machines

The method is that of journal 36. The target for the median is 1.26 s: 1.5 times the 0.75 s in which plain TCP sends
84 MB, plus the commit. Variants of the client were assigned by member and rotated each round, so that they shared the
same rounds and the same competing traffic.

## Timeline of a median upload

The client logged `TCP_INFO` before and after each shard. Encoding ended at 0.13 s. The commit adds 0.12 s.

| Holder | Round trip, ms | Receipt at, s | Waiting for the receiver's window, s | Packets sent twice, of 100 |
| --- | --- | --- | --- | --- |
| Three in the same region | 0 to 1 | 0.16 to 0.42 | 0 to 0.04 | 0 |
| A connection that had carried a shard before | 36 | 0.38 | 0 | 0 |
| Six near ones | 19 to 34 | 0.63 to 0.71 | 0.09 to 0.19 | 5 to 11 |
| Three distant ones | 35 to 54 | 0.94 to 1.12 | 0.29 to 0.36 | 4 to 5 |
| An active aggregator's host | 50 | **1.50** | 0.46 | 33 |

Journal 81 concluded that windows were not too small. For the sender's window that holds. But the receiver's buffer starts
at 128 KiB, and a shard is over before autotuning has grown it: flows at 80 ms waited up to 0.68 s for it.

## Attempts

Medians, in seconds. The first table has the old receive window, and 26 to 28 uploads in each row.

| Variant | Saved | Upload |
| --- | --- | --- |
| Unchanged | 1.40 | 1.17 |
| CUBIC | 1.60 | 1.35 |
| CUBIC, each flow paced to 9 MB/s | 1.61 | 1.22 |
| BBR restarted before each shard, to drop an old estimate | 1.60 | 1.39 |
| **Avoiding the active aggregators' hosts** | 1.22 | 0.98 |
| The same with CUBIC | 1.33 | 1.06 |

With an initial receive window of 4 MiB, and avoiding those hosts; 72 uploads in each row:

| Variant | Saved | Upload | Packets sent twice, of 100 |
| --- | --- | --- | --- |
| All 14 at once | 1.38 | 1.05 | 31 |
| The same with CUBIC | 1.32 | 1.00 | 13 |
| Near holders start later, by 3 times the difference in round trip | 1.36 | 1.10 | 24 |
| 8 at a time, the most distant first | 1.25 | 0.97 | 16 |
| **5 at a time, the most distant first** | 1.19 | 0.91 | 5 |

The landed code (3fe74db), with one thing changed in each row; 72 uploads each:

| Variant | Saved | Upload |
| --- | --- | --- |
| **Default**: 5 at a time, a send stops counting after 0.4 s | **1.09** | 0.85 |
| 3 at a time | 1.12 | 0.87 |
| All at once | 1.16 | 0.92 |
| A send stops counting after 1 s | 1.11 | 0.84 |
| Not avoiding the aggregators' hosts | 1.31 | 1.03 |

## Decisions

**Avoiding the aggregators' hosts** gains the most, 0.2 s. Journal 81 had rejected it, for all five aggregators and from
two or three rounds. Only the three active ones matter, which puts 8% more data on the other nodes. It is skipped where
that would exceed 12.5%, and it compares addresses, so an aggregator on its own host costs nothing.

**The receive window** (a2a1fe4) ended all waiting for the window, but **by itself gained nothing for uploads**: 14 flows
now overflowed the sender's queue. It gained elsewhere, in consecutive runs that did not alternate: storing the model fell
from 0.8-1.2 s to about 0.5 s, and its read from the holders from 2.3-3.6 s to 1.8-2.1 s. `SO_RCVBUF` would end autotuning
and is capped by `net.core.rmem_max`. Setting `SO_RCVLOWAT` and resetting it makes Linux grow the buffer without either.
That is kernel behavior and not a documented interface, so a test checks it; without it, only the gain is lost.

**Five at a time** gains 0.07 to 0.19 s and sends far less twice. It was tuned with 60,000-byte packets. On Ethernet a new
connection's slow start is longer, and the 0.4 s rule then lets more flows start; that was not measured.

Not built: overlapping encoding with sending. A node admits a shard only under a signed statement, which needs the root
of all shards, and encoding takes only 0.09 s. The kernel's slow start after idle was left alone: it is a system setting,
and BBR ignores it.
