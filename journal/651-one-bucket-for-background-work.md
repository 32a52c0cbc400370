# 651. One token bucket for background work

## Problem

Background work yielded in five ways: a member's `PauseRepair`, predicted contention with a separate time for the uplink, a credit with periods of
exemption, two modes of reading with a cancellation between them, and the postponement of relocations in consensus. The election's timeout and a
restoration's depended on the credit.

## Decision

Repair's reads, and a client's reads of updates, have the scheduler's last class, so they back off when the local link queues. That does not
protect a holder's uplink, disk or CPU. So a node also has one token bucket for each class of work, which applies only during round traffic.

| Before | Now |
| --- | --- |
| Repair and restorations had 8% each, and after 40 s of waiting all of the link for 13 s, which could cover a close | A constant 10% each, oldest blob first |
| Audits had 10%, or 40% on an idle uplink | 10% |
| Timeouts for a peer's repair followed the credit | They are as before, or twice a blob's paced time on the median link if that is longer |
| A round cancelled the running reads, and small windows repeated them under a lock ([206](206-audits-and-repair-during-a-round.md)) | The scheduler asks the bucket before each transfer, so reads that are already queued are paced too |
| `PauseRepair` reached the holders before the encoding | Deleted in its own commit, d3c9ed56. The first shard or block starts the pacing |

The predicted duration of round traffic stays. Pacing for as long as a round is open or closed would slow repair tenfold exactly when a lost
region keeps every round open until its deadline.

The cost: under round traffic that never stops, repair has 10% instead of a mean of about 30%, and audits are slower during a round.

## The share

My first version (43d35a68) gave repair 25%, the former mean, and audits 20%. I expected the class to return that bandwidth wherever a round needs
it. The fluid model of `tests/simulation/links`, with stock connections, showed otherwise: each of a member's four nodes keeps its minimum window,
which carries its whole share. Mean seconds, in virtual time, on the link that receives both:

| Repair's share | A model's download, 16 seeds | An aggregator's reads of 20 updates, 4 seeds |
| --- | --- | --- |
| No repair | 0.79 | 6.73 |
| 10% | 0.81 | 7.55 (1.12 times) |
| 15% | 0.84 | 7.97 (1.18) |
| 25% | 0.90 | 8.81 (1.31) |
| The class alone, without a bucket; 2 seeds | 1.56, 2.03 | |

Without a round, the same model has repair use 84 to 88% of the link, with one node or four, and with 0.01% or 0.1% loss. It has no disks, and no
limit on the senders' uplinks.

## The postponement in consensus stays

I deleted it too, and ran `python -m benchmarks.history relocate --relocations 30000 --rounds 12 --relocation-seconds 20` alternately, on two
cores of a shared machine. The figures are a round's median time relative to the empty cluster's, and are only indicative.

| Relocations | With the postponement | Without |
| --- | --- | --- |
| About 250 a second, 7 to 11 rounds | 1.01, 0.71 | 0.84, 1.26 |
| As fast as possible, 3 rounds | 0.87, 0.83 | 1.98, 2.15 |

That agrees with [15](15-relocations-and-rounds.md). The contended resource is the validators' time, which no class on a link orders, and a lying
repairer ignores its bucket.

## The CPU time of a restoration

In 0.2, restoring 4 wiped nodes of 76 on one machine took 9 times a round's CPU time, and left 10,000 descriptors open. A read from a peer without
a connection now also pays for the handshake, and the pool closes a connection after 30 idle minutes.

Rounds with small updates are still not paced. A minimum duration of round traffic would bring back what [230](230-pacing-by-bytes.md) removed, for
a load that is large only if all nodes share a machine. With 4 wiped nodes of 42 and updates of 0.5 MB, restoring 111 shards cost each other node
0.18 CPU seconds and 39 descriptors. A round cost it 0.08 s.

## Times

Nothing here is timed on real links. At the shares of 25% and 20%, one run of
`python -m benchmarks.round_cases repair audit --members 16 --scale 16 --spread-seconds 0` gave 1.07 and 1.05 times the healthy round, but its two
cores were the limit.
