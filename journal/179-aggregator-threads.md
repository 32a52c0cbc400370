# One aggregator process with two threads

## Problem

0.1's aggregator had up to 12 worker processes, shared memory and its own command protocol. A partitioned aggregator receives at most its link's
125 MB/s, for which I estimated 0.4 cores. So I replaced the workers with threads (56f3253). An organization that needs more cores runs more
machines, also on one host.

## What the estimate missed

**The interpreter lock.** Each numpy call on one segment takes about 10 microseconds, and threads then mostly hand the lock to each other. Calls on
blocks of 8 segments, and a sum that does not measure again (eeda955), against the commit before, on the test network with a contended host:

| Three alternating runs | Close-to-model, s | From the decision to the last computed partition, s |
| --- | --- | --- |
| Segments | 3.91, 4.09, 2.96 | 0.79, 0.96, 0.70 |
| Blocks | 3.22, 2.59, 2.82 | 0.33, 0.38, 0.49 |

**More threads are slower.** Milliseconds for 460 slices on three of the 4-core machines:

| Threads | Add | Measure |
| --- | --- | --- |
| 1 | 97, 232, 148 | 197, 233, 169 |
| 2 | 68, 134, 75 | 121, 156, 105 |
| 4 | 63, 138, 56 | 192, 456, 141 |

**New memory.** On these virtual machines the first touch took 0.7 ms per MB with small pages and 4 ms with huge ones. Checking and decrypting take 0.9 ms.
AES-GCM holds the lock while it faults in its output, and was the largest item of the profile. So the process keeps freed memory, touches a buffer
outside the lock first, and maps the model's buffers before the close.

## What remains

One machine of 40 had half the others' speed, and read at most about 90 MB/s. As an aggregator it added over 1 s to close-to-model and 4 s to a burst
([177](177-transfer-scheduler.md)). The close costs one pass over each clipped input, 0.25 to 0.4 s on the slowest of five machines, of which the decision's
commit hides 0.1 s. Summing with predicted clip factors would not help: the last update moves the median in about half of all rounds, and the work then doubles.
