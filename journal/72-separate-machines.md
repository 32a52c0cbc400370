# Power loss and partitions on separate machines

## Problem

On one machine, a killed process keeps its page cache, so a missing `fsync` goes unnoticed, and a proxy is not a
network. Promise 1 needs machines that drop unsynced writes.

## Method

40 virtual machines with one core each, in 6 regions of 6 or 7. Each ran one member: a validator, 4 storage nodes, its
load process and, on 5 of them, an aggregator. Updates had 33 KB, the deadline was 4 s, and the code was 10 + 4.
`benchmarks/distributed/consortium.py` founded and started them. A power loss killed every process on a machine without
closing its connections and dropped the unsynced writes of the data directories. The history was on another disk.
The procedure ran first on 4 machines, with one power loss of all; every check passed.

## Result

One run of 15 minutes at commit 02ac109. The faults were in its second half. All checks passed with a clock skew of 0.1 s:
8,180 certified updates, 212 models, 322 revocations, 141 pieces of evidence and about 47,000 calls. Every blob was read
back, and none was degraded. No node logged a damaged shard or discarded a vote log or database after a power loss.

| Fault | Effect on rounds, which otherwise ended every 4 s |
| --- | --- |
| Power loss of one member, 10 times | None visible |
| Power loss of all 40, twice | No new `saved` for 13.5 and 13.4 s. The command that restarted the processes ended 10 and 11 s after the loss. |
| Power loss of a region for 20 s | None visible |
| A region cut off for 35 s | Rounds continued, but took 6, 15, 5 and 8 s |
| A region's outgoing packets dropped for 20 s | Rounds took 8, 8 and 6 s |
| A split of 21 against 19 for 30 s | Nothing saved on either side; the first `saved` came 1 s after the split ended |

A silent region costs more than a dead one: a reset fails a transfer at once, and silence only at a timeout. Which
timeout makes up the 15 s was not measured.

## Limits

The machines' disks keep `O_DIRECT` writes and never tear a 4 KiB block, and any `fsync` there makes all renames durable.
So this run tests the vote log and SQLite more than the order of a shard's syncs, which a unit test checks. The updates
were small, so few power losses hit a write in progress. The final read ran on one machine, because the payloads were too many to collect.
