# The transport's cost of a request

## Problem

Python's work for each request is the largest CPU item of every role. A call with an asynchronous handler made 306 function calls in the
transport's two ends together. The largest group was the accounting of turns, with a generator-based context manager for every step.

## Changes

- A step has one call before it and one after, and the share's logarithm is computed only when the parties change.
- A read ends when its input is used up, without a failing `SSL_read`.
- The usage counts are one function, and a finished task has one callback object instead of two.

Both ends ran in one process on loopback. Times are the least of 100 samples in 4 alternating runs on a shared machine, in microseconds of
CPU time. The changes were measured together.

| Operation | Before data connections | With them | After these changes | Function calls, before and after |
| --- | --- | --- | --- | --- |
| One call at a time | 65 | 67 | 54 | 306, 212 |
| 20 calls at a time | 22 | 23 | 18 | 170, 128 |
| A reply body of 79 kB | 123 | 140 | 125 | 414, 324 |
| A notification | 31 | 33 | 26 | 199, 132 |

## Not kept

Wrapping the handler in turns at the connection saved 9 more function calls. But the access log's wrapper would then wait for a turn too,
and a cancellation before its first step would leak a reply's slot.

The rest is system calls, OpenSSL, the handler's task and the call's timer. Fewer requests gain more than a cheaper one can.
