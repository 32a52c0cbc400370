# An aggregator's arithmetic runs in worker processes

## Problem

On loopback a burst took twice as long as with release 0.1's aggregator ([204](204-loopback-and-the-interpreter-lock.md)). Two threads and the
event loop handed the interpreter lock to each other, and a machine used 1.2 cores. On separate machines the same limit made computing the
model take 0.3 s, of which the decision's commit hid a third.

## Options

| Option | Verdict |
| --- | --- |
| No thread (7e3888a) | 42% less CPU time, but one core for ever, and the model's computation would delay messages. Not measured again. |
| Threads with fewer, larger calls | A slice needs about 100 library calls that release the lock, 48 of them for TLS records. Python alone cannot join them. |
| Several machines on one host by default | The count of machines is in the config, needs ports, and multiplies the link's assumed rate. Their schedulers would share one link unknowingly. |
| Workers that share all memory | Needs an allocator, and a buffer's lifetime across cancelled jobs, as in 0.1. |
| Workers behind a socket | A socket buffers 208 kB, so each slice would need four turns of a busy event loop. |
| **Workers that each own some slices** (087668f) | Chosen. |

Slice i belongs to worker i mod n, with its parent, its sums and its part of every update. So `Workspace` and `SliceStore` lose their locks. A call
and its result are pickled into a slot of shared memory. That copies each byte twice, of which the first copy took 7% of the event loop's samples, and in return no buffer
outlives a call. A worker ends with its socket, and an aggregator exits if a worker does, because it can read the round again.

## Loopback

`fedvault bench --traffic plain --spread-seconds 5` on 32 cores with AVX2, three alternating runs of each pair. The pairs ran on different
machines. Medians and ranges, in seconds:

| | Burst | Close-to-model | The aggregators' CPU s in a burst |
| --- | --- | --- | --- |
| Threads (37992ba) | 9.43 (8.91 to 9.98, and once 29.65) | 4.30 (4.05 to 4.79) | 54 |
| Workers, and no standby read while active reads wait (29b34ac) | 6.32 (5.54 to 6.58) | 1.37 (1.13 to 1.56) | 58 |
| Second pair, with one timed round in each run: b44c072 | 7.15 (6.73 to 7.41) | 2.42 (2.33 to 2.79) | 68 |
| Larger requests, fewer wake-ups, `SCHED_BATCH` (a448da2) | 6.50 (6.36 to 6.71) | 1.74 (1.72 to 1.87) | 63 |
| MinIO, in those runs | 3.19 (3.07 to 3.26) | 1.28 (1.24 to 1.39) | |

The changes within a row were not timed separately. The burst of 29.65 s spent 28 s before its last update was saved. I did not find out why
b44c072 is slower than 29b34ac: it has another machine, an earlier round and many unrelated commits, and its members, validators and
storage nodes also used a fifth more CPU time.

**Both goals against MinIO are still missed, and loopback is still slower than with 0.1's aggregator** (4.02 and 0.66 s in 204). I had
expected the workers to reach that. They moved the limit to the event loop, which receives everything and uses 44% of the aggregator's CPU
time, by a profile with 12 members on a busy machine. Without its waits, a third of that is TLS, the socket and the chunks' hashes, and half is Python's work for each request. A burst uses 140 CPU
seconds, or 4.4 s of 32 cores, so even a parallel receiver could not match 0.1's aggregator, with which it used 76.

Verifying the chunks in the workers would save the event loop 11%. It is not built: a holder that lies only on the first request would
double the reads unless the worker's error named it.

## Separate machines

The same arrivals, one run each; [221](221-queues-and-tails.md) has the machines.

| Seconds, in rounds 2, 3, 4 | From the first computation's start to the last one's end | Close-to-model |
| --- | --- | --- |
| Threads (46b4e6a) | 0.45, 0.35, 0.51 | 2.13, 1.80, 3.13 |
| Workers (860ae5a) | 0.60, 0.26, 0.21 | 2.08, 1.74, 2.82 |

In round 2, one machine started 0.3 s after the others. Smaller blocks for numpy, which threads had ruled out, did not help: measuring took
0.46 to 0.71 CPU seconds for each GB with 8 segments, 0.51 to 0.79 with 2, and 0.55 to 0.95 with 1.
