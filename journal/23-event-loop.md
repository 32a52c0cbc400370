# The event loop, and the cost of a small message

## Problem

Votes are all-to-all at 40 validators, so the CPU time per small message sets the ledger's cost. The aim was under
30 microseconds a side.

## Options

The transport uses only the loop's `add_reader`, `add_writer` and timers, not its transports, so either loop works.
`benchmarks/transport.py --only small`, with `--loop asyncio` for the standard loop. Both processes on one core,
median of 7 alternating runs, CPU microseconds in the client and the server.

| Scenario | asyncio | **uvloop** |
| --- | --- | --- |
| one call at a time | 37.1 + 29.1 | 27.2 + 23.7 |
| 32 concurrent calls | 11.6 + 4.5 | 8.4 + 3.8 |
| one notification to each of 39 connections | 13.5 + 12.8 | 11.8 + 11.1 |

uvloop is 13 to 24% cheaper, for 1.4 MB of resident memory. For bulk bodies the two are within the noise (1.00 and
1.15 CPU s/GB, one pair). The design's figure that made uvloop look slower was for uvloop's own TLS, which we do
not use.

Concurrent calls are cheap because the frames of one loop iteration share a TLS record and a system call, and a
synchronous handler creates no task.

## The miss

With the two processes on separate, otherwise idle cores, one call at a time costs 70 + 58 microseconds. In a
profile 47% of that is the kernel, mostly waking a halted virtual CPU. Busy polling could avoid it, but 205
processes on one machine cannot afford that.
