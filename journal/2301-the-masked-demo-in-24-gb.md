# 2301. The masked demo in 24 GB

## Problem

`fedvault demo` with 40 masked members needed about 33 GB ([2004](2004-bursts-on-one-machine.md)), so `make demo` ran in plaintext.

## Where the memory went

The figures are the sum of PSS, sampled about every 13 s. `os.sysconf` reported 24 GB, but no limit was enforced. These runs had 6 cores of
a loaded host, and so 6 trainers at a time.

| GB at the peak | Storage nodes | Aggregators' workers | Aggregators | Validators | Trainers and auditor | Total |
| --- | --- | --- | --- | --- | --- | --- |
| Before, 1 round | 11.4 | 8.4 | 2.6 | 1.3 | 1.3 | 25.2 |
| After, 2 rounds | 6.7 | 5.6 | 2.7 | 1.5 | 3.8 | 20.5 |

A node had limits that suit one node on a host: 128 MiB of cache, 64 MiB of idle shard buffers and 140 MiB of idle read buffers.
Of the 11.4 GB, 4.3 were the processes and their connections, 4.5 the round's shards, and 2.6 the buffers of the replay's reads.
Each of the three limits is now also a sixteenth of the host's memory, divided among a local cluster's nodes. With 24 GB that
is one shard, which is the one that the aggregators are reading. The aggregators of a local cluster divide an eighth instead of a quarter.
