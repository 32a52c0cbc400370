# 671. The cost of an upload

## Problem

An update is saved only after the client has prepared it and 14 nodes have stored it. I profiled both ends for work that is not needed. All times are from two cores
of a shared machine, and only indicative.

## The client

The CPU time of one submission of 60 MB with 10+4 shards, in the eight submissions of two warm rounds:

| Step | CPU ms | Page faults |
| --- | --- | --- |
| Copy and check the tensors | 11 to 24 | At most 4 |
| Hash the slices | 11 to 13 | At most 2 |
| Two requests to the own validator | 1 to 3 | 0 |
| Encrypt, code and hash the chunks | 29 to 44 | 0 |
| Send 84 MB over TLS | 51 to 74 | 0 |

The first four precede the first byte, and match the rates of their primitives. No byte can leave earlier, because a node admits a shard only with the signed root of all chunks.

| Option | Result |
| --- | --- |
| Hash and encode on two threads | Failed. Encoding took 34 ms instead of 29, and hashing 8 instead of 11, for 63 CPU ms instead of 40. Each call releases the interpreter lock for only one chunk |
| With `parent`, skip the read barrier if one validator's open round has that parent | Not built. A stale head would send shards under an ended round's key, which a former reader may have |
| **Open the holders' data connections before the first shard** | Chosen |

Each round has other holders, so an upload began with the handshakes of its data connections. A long-lived client now opens them a second after it has read the model, and
every client does so when the submission starts. `benchmarks/striping.py upload` on the stock network shows what that gains by itself, in three alternating runs of three
uploads:

| Data connections | Median upload, s | Client's CPU s during it |
| --- | --- | --- |
| Opened by the calls (`--connections cold`) | 1.12, 1.11, 1.17 | 0.34, 0.27, 0.31 |
| Opened before (`--connections new`) | 0.98, 0.95, 0.98 | 0.20, 0.21, 0.21 |

No whole round was timed for this change.

## The storage node

I expected its database and its copy of the ledger to be large items, and was wrong.

- With 3.5 shards for each node, as in the main job, admitting the uploads was 3% of the event loop's profile. Reads and the transport were most of the rest.
- Following one round of 40 members in six batches takes 2.7 ms to apply the blocks, with SQLite, and 9.4 ms to check the quorums' signatures. For 160 nodes that is 2 CPU s.

I changed neither.
