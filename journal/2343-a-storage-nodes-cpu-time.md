# A storage node's CPU time

A profile of 20 of the 160 nodes in two masked bursts of 40 updates of 15 MB, on one machine. Without the profiler a node
used 0.32 s a round, and with it 0.82 s, which these shares refer to. A node answered 113 reads.

| Work | ms | Change |
| --- | --- | --- |
| Sockets and TLS, for all of the following | About 200 | None |
| Read barriers: 98 calls, and most of 412 signatures | About 170 | The choice of a validator builds no `Source` for each |
| Applying blocks | 77 | None |
| The access log | 62 | One record for each line instead of two |
| Finding a shard: two queries and a `stat` | 47 | A cached update needs none |
| `Geometry` | 36 | A shape's slices are measured once |

The total after these changes was not measured.

The barriers are the largest part that is not bytes. They keep a suspended member from reading an update through a node
that has not seen the suspension. In a masked round, that update is of no use without an inspector, so they could go. That
would weaken a check, and was not done.
