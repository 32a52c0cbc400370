# The access log

## Problem

An export of 30 plaintext updates, the reads of a former aggregator with a copied key, connections with a replaced key, and executed
proposals all left no log line at release 0.1. A breach could be neither detected nor scoped. Three demands conflict: a round must not pay
for the log, no member may fill the disk with it, and no member may make a read disappear from it.

## Where the lines are written

| Option | Result |
| --- | --- |
| A call in each handler | Rejected. Six requests in four modules return blob bytes, and several were being changed. A forgotten call is a silent gap. |
| One wrapper around a server's handler, for every reply with a body | Chosen. A request that names no blob or round raises, so a new kind of read fails instead of going unlogged. |
| Before the handler | Rejected. The header in a request is the reader's claim. Only a successful read proves it against the shard root, so a reader could log one blob and get another, or invent lines for blobs that do not exist. |
| After the transfer, with byte counts | Rejected. A crash, or a reader that never finishes, would hide the read. |

The lines go to standard error, with a logger whose level `--log-level` does not change. A rotated file in the data directory was rejected:
any bound on its size lets a member push an old read out of it, a lost disk would take the evidence along, and operators already ship
standard error. journald drops lines beyond 10,000 in 30 s, so the units disable its limit.

## Floods

A node of a year has 185,000 shards, and an auditor may read one chunk of each. So removing duplicates bounds nothing.

| Option for a reader that needs too many lines | Result |
| --- | --- |
| Drop and count them | The reader first spends its budget on harmless reads, and then reads its target unlogged |
| One summary with a range of rounds | The same, within the range; and it is written after the reads |
| Refuse with `no_capacity` | Correct, but a long audit would then mark healthy holders as failed |
| **Wait for the budget** | Chosen: 10,000 lines at once, then 20 a second. With 6 MB shards, 20 a second exceed a 1 Gbit/s link. |

The budget belongs to an organization's role, so its audits do not delay its aggregator. The key of a duplicate includes the IP address:
without it, a thief who reads in the same minute as the owner would not appear. The worst case is 0.8 GB a day for each role and server
(computed from 466 bytes a line).

Refusals cannot wait, as they cost the caller nothing. They have 10 lines a minute for each organization and code, and then a count, so
malformed requests do not hide `unauthorized` ones. Outsiders create keys for free, and share one group. A replaced key is not an outsider's:
the log remembers every key that the process has seen on the ledger, and the genesis.

## Changes

A validator logs each governance record, and the difference between consecutive configs. The difference alone would miss a key that is
replaced and restored in one block. The records alone would miss what they cause, such as drained nodes and group key rotations. The
difference walks the types, so a new field of the config needs no code.

## Cost

One round of 10 members with 80 slices, 10+4 shards and 5 aggregators wrote 812 lines on 35 servers, at most 46 on one, and no refusal.
698 were aggregators' reads of shards, of at most 10 x 14 x 5. Any further chunk costs a coroutine and one lookup in a set. I did not time it.
