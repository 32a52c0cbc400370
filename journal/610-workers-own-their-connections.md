# An aggregator's workers own their connections

## Problem

Since [220](220-worker-processes.md), one event loop received, hashed and pickled every byte for the workers, at 2.0 to 2.5 CPU seconds for each GB. That
limited a machine to about 400 MB/s, however many cores it had. Each partition was also its own request, so with all members aggregating a round had
60,000 reads of 76 to 158 kB. And only three updates were read at a time, from 35 holders, where a link of stock hosts needs about 100 busy connections.

## Options

| Option | Verdict |
| --- | --- |
| Workers divide the updates | The fewest requests, 3.6 MB each. But one worker would decode the whole last update, and the workers' sums would have to be merged after the close: 72 MB for each. Not built. |
| Workers receive by update, and add by slice in shared memory | Needs an allocator, and buffer lifetimes across processes. Not built. |
| **Workers divide the slices into ranges, and each reads its own** (c263bfb5) | Chosen. The last update is decoded by all of them at once. |
| A `ReadShard` with many ranges | Not built: see the counts below. |
| Measuring and adding in one pass | Not built: see below. |

Each worker has an event loop, a connection pool and a scheduler with its share of the link's limit. The aggregator's loop keeps the ledger, the keys and the
hash table. It checks the table against the fingerprint before a worker gets it, and a worker verifies nothing without it. The chunks are requested
meanwhile (db49ca0b), which saves a standby one round trip. A worker's observations of slow and failed holders return with each result, because the model's
holders are chosen from them.

The shared slots are gone, and with them 1 GiB of address space for each worker. Calls are pickled onto a socket. A worker writes its replies with blocking
calls, so the objection of 220, that a slice needs four turns of a busy loop, applies only to the receiver. A read may now wait for long, so a worker counts
as hung when it does not answer a ping. Only a model's slices still cross the socket: once when computed, and once as the next parent.

## Requests

A worker that is used costs one more request to every holder, so a machine uses only as many as have requests of about 700 kB: five for the default model,
and one with all members aggregating. Jobs of one update and priority that start together share their requests. A retry does not, so a partition whose stripes
are lost fails another one at most once.

The active machines' requests to one holder for one update, counted from the partition plan of 77 slices:

| Aggregators | Before | Adjacent slices share a request | With many ranges in a request |
| --- | --- | --- | --- |
| 5, with 4 workers each | 30 | 22 | 20 |
| 5, with 8 workers each | 30 | 27 | 25 |
| 40 | 120 | 42 | 40 |
| 40, half of them with declared slow links | 177 | 67 | 39 |

A committee is consecutive on the ring, so a machine's slices are nearly always adjacent. Many ranges would pay only with declared uneven links, and would
change the wire format and `VerifiedShard`.

## Measurements

`benchmarks/aggregator_rate.py --members 10 --cores 3`, with all other servers on a fourth core, **on a shared machine with a load average of 40 to 80 on 32 cores**.
Three alternating runs, of which rounds 2 and 3 count. Medians and ranges; only the loop's change exceeds the noise.

| | GB/s | The loop, CPU s/GB | The loop and the workers | The storage nodes |
| --- | --- | --- | --- | --- |
| The parent of c263bfb5 | 0.33 (0.29 to 0.48) | 2.23 (1.68 to 2.49) | 4.96 (3.93 to 6.08) | 2.16 (1.38 to 2.56) |
| c263bfb5 | 0.44 (0.32 to 0.55) | 0.46 (0.36 to 0.57) | 4.32 (3.81 to 5.71) | 1.75 (1.41 to 2.21) |

So the serial limit is gone, but **the CPU time for each byte fell by only an eighth, and not by half**. In a worker's profile, the kernels have 26% of the samples, BLAKE3
16%, TLS and the socket 12%, AES-GCM 5% and Reed-Solomon 3%. No other function has more than 4%. Every one of those passes is a check that a promise needs.

On the `stock` test network with 8 members and a quarter of the size, the active machines finished the last update between 0.16 s before and 0.19 s after its
`saved`, in two rounds. So I did not let a holder serve a range before its whole shard has arrived. The gain of 400 MB in progress instead of 128 (0f7ac2bd) was
not measured by itself.

## What did not pay

The kernels on 9 slices of 24 updates, as the median CPU seconds for each GB of 7 runs:

| Segments in a block | Measure, then add | The same, adding 4 at once | One pass | One pass, and a quarter subtracted again |
| --- | --- | --- | --- | --- |
| 8, as before | 0.70 | 0.63 | 0.55 | 0.62 |
| 2 | 0.81 | 0.74 | 0.68 | 0.76 |
| 1 | 0.95 | 0.73 | 0.64 | 0.76 |

With clipping, one pass saves at most 0.08 of an aggregator's 3 to 4 s/GB, and would put the subtractions after the close.

I expected a storage node's handler to be worth tuning. A read from its cache takes 30 to 40 µs there, of about 900 µs that the node spends on a request of 700 kB.
The rest is the transport.
