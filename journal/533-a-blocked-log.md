# A blocked log

## Problem

Each log line was a blocking write on the event loop. When the reader of the pipe stalled, a storage node and an aggregator stopped
answering, and the node was still running 15 s after SIGTERM. A member's servers usually share one log daemon, so all would stop together.

The [access log](280-access-log.md) also promises that a read's line precedes its first byte.

## Options

Only the last was built.

| Option | Result |
| --- | --- |
| `logging.handlers.QueueHandler` | Every line is written later, so SIGKILL loses the lines of reads that were served |
| The same, but the caller waits briefly for the thread | Two thread switches for each read of a healthy round |
| `O_NONBLOCK` | It belongs to the open file, and so changes the writes of every process that shares the pipe |
| `poll`, and then `write` | Another process can fill the pipe between the two |
| `pwritev` with `RWF_NOWAIT`; what it does not take goes to a thread | Chosen |

While the log is being read, the line is still written before the read is served. A regular file gets a plain write. Where the kernel or
the interpreter lacks the flag, as for a terminal, every line takes the thread.

The backlog holds 16 MiB, which is about 35,000 lines. Further lines are counted, and a `lines_dropped` line marks the gap. Refusing
reads instead would let a log daemon stop rounds, and a lying server can omit lines anyway. An exit waits 1 s for the backlog.
