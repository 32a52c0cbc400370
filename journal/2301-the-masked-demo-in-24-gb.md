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

## On 2 cores

`fedvault demo` without arguments, at 85b06db9, pinned to 2 cores of the same loaded host, passed in **1,184 s with a peak of 20.1 GB**. That is one run.

| Seconds | Start | Round 1 | Round 2 | Round 3 | Export and offline audit |
| --- | --- | --- | --- | --- | --- |
| Until every update is saved | 109 | 288 | 290 | 313 | |
| The model; its replay | | 16; 18 | 14; 21 | 31; 17 | 40 |

| | Storage nodes | Validators | Aggregators' workers | Aggregators | Trainers | Inspectors | Auditor |
| --- | --- | --- | --- | --- | --- | --- | --- |
| CPU seconds | 583 | 429 | 352 | 305 | 263 | 153 | 36 |
| GB at the peak | 7.7 | 1.6 | 5.7 | 3.4 | 1.2 | 0.2 | 0.4 |

The processes used 2,120 of the two cores' 2,370 seconds, so the run is bound by CPU time, and **that was not reduced**. The earlier
run that had no model after 470 s was probably only slow: here the first came after 415 s.

- A sampling profile of 70 s of a round on 6 cores had two peaks in the servers: the projections (64 CPU seconds) and the masks (29).
  No other function of a server took over 17, which was the verification of signatures.
- An idle consortium uses 0.7 cores ([2171](2171-an-idle-consortium.md)), which would be a third of this machine.
- On 6 cores, a third of the servers' start was TLS handshakes. On 2 cores the start takes so long that round 0 becomes overdue.
- An aggregator already has one worker on such a host, and the demo one trainer for each core.
