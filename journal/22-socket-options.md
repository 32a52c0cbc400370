# Socket options and chunk size

## Problem

With the TLS library chosen (journal 20), the kernel is the largest part of the transport's profile: 39%, with
wake-ups, software interrupts and task switches ahead of the copies.

## Bulk transfer

8 copies of `benchmarks/transport.py --only "download 6"` on 8 cores; CPU s/GB over both ends, median and range of 5
alternating runs. Each row changes one thing from the first row of its table.

| With BBR, the machine's default | CPU s/GB |
| --- | --- |
| 256 KiB chunks, `TCP_NOTSENT_LOWAT` 512 KiB | 1.32 (1.26 to 1.43) |
| 128 KiB chunks | 1.49 (1.34 to 1.56) |
| 512 KiB chunks | 1.25 (1.15 to 1.34) |
| no `TCP_NOTSENT_LOWAT` | 1.32 (1.25 to 1.49) |
| socket buffers fixed at 256 KiB | 1.26 (1.16 to 1.35) |
| **Reno** | **1.11 (1.04 to 1.21)** |

| With Reno | CPU s/GB |
| --- | --- |
| **256 KiB chunks, `TCP_NOTSENT_LOWAT` 512 KiB** | **1.09 (0.98 to 1.19)** |
| 512 KiB chunks | 1.13 (0.90 to 1.14) |
| `TCP_NOTSENT_LOWAT` 2 MiB | 1.10 (0.98 to 1.22) |
| Reno set on the listener too | 1.09 (0.91 to 1.20) |

Reno saves 16%, presumably BBR's pacing timers. It is set **only for loopback peers**, so the gain applies to
processes on one machine and not between machines, where the operator's congestion control stays.

Fixed socket buffers were rejected: they gain little and would cap a link with an 80 ms round trip at a few MB/s.
`TCP_NOTSENT_LOWAT` is free, and bounds what a small message waits behind to about 768 KiB plus the data in flight.

## Slow links

On a real link a read returns a few packets, and each read is a pass through the event loop. With the sender paced
to 1 Gbit/s (`SO_MAX_PACING_RATE`, 1448-byte segments, one pair, 11 runs), the receiver took 1.44 CPU s/GB. Setting
`SO_RCVLOWAT` to the rest of the current fragment cut that to 0.98, at the same wall time; both ends together went
from 2.35 (1.37 to 3.04) to 1.85 (1.40 to 2.58). It cannot delay a message, since none can precede the end of the
fragment. Without pacing it changed nothing measurable. After that measurement the watermark was capped at 128 KiB,
so that a call's progress stays useful for hedging on slower links; the capped version was not timed with pacing.

## Partitions

`TCP_USER_TIMEOUT` is 10 s, with keepalive probes from 5 s. A shorter timeout would also close connections to a
live peer that is too busy to read, since it applies to a zero window as well. With the loopback interface of a
private network namespace taken down while notifications were sent every 50 ms (one run each):

| Outage | First delivery after it ended |
| --- | --- |
| 2 s | 1.2 s |
| 7 s | 3.3 s |
| 14 s | 0.5 s |
| 22 s | 0.35 s |

An outage shorter than the timeout waits for TCP's retransmission backoff. An idle long poll failed 10.3 s into the
longer outages. The connect timeout is 3 s for the same reason: a fresh SYN is sooner than a backed-off one.
