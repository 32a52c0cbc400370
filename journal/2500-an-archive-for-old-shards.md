# 2500 An archive for old shards

## Problem

Each of 40 members stores 4.5 TB a year, and a full store stops training. Hospitals keep such records for 10 years, in
object storage.

## Decisions

The rejected options were reasoned about, and not built.

| Question | Options | Choice and reason |
| --- | --- | --- |
| Library | `minio`, `botocore` | `botocore`: it has the most users and the fewest compiled dependencies (`minio` adds two). Its default chain, profiles, UDP monitoring and logs are switched off. It is imported at the first request. Versions 1.36.0 and 1.45.16 pass the unit tests. |
| The record of a move | A stub file with the header and hash table; a column; separate tables | Tables that triggers maintain, created only with an archive. A stub saves one request of a first read, but the disk would still grow by 0.5%. The rows are derived data, which the listing restores. |
| The object | Only the chunks; the whole file | The whole file, under its own path. The same code verifies both, and any S3 tool can copy an archive back. The provider sees the header. |
| Age | The round's close on the ledger; the file's time | The file's time, of the oldest shard of that or a later round. Close times need queries of validators, and some rounds have none. |
| A disk that holds less than `--archive-after` | Refuse updates and forecast it; move sooner | Move sooner, above half of the room. That one rule also covers repairs of old rounds, whose files are new, and the forecast needs no window: a node with a working archive never fills. |
| An outage | Mark the shards as damaged; report them as unavailable | Unavailable. Damage would rebuild years of shards onto a disk for a month. The node stays ready, so only failed challenges move its shards. |
| A start with another archive or none | Refuse to start; rebuild; start detached | Detached, until the operator deletes `archive-location`. A node that does not start is declared lost after 30 minutes, and all its shards move. |
| Object lock | Ask for the lock's configuration; try a deletion | Try: a probe is written, read and deleted with all versions before any move. That needs no further permission, and also finds a policy that forbids deletions. |
| The scrub | Everything in 13 days; a stripe of each shard; a fixed rate | A fixed rate. The first would download each stored year 28 times a year, or 128 TB. |

## Measurements

`python -m benchmarks.archive`, one run on 3 loaded cores: 14 nodes, 10 + 4 shards, 60 MB, MinIO on the same cores.

| | On the disks | In the archive |
| --- | --- | --- |
| Read of an update | 0.38, 0.21, 0.22 s | 0.45, 0.49, 0.29 s; 149 to 177 GETs, 62 MB |
| Replay of 7 updates | 3.88, 4.20, 3.84 s | 5.16, 4.64, 4.20 s; 622 to 758 GETs, 493 to 568 MB |
| The nodes' CPU time for a replay | 1.5 to 1.7 s | 3.4 to 4.5 s |

436 moves took 12.6 s and 18.1 s of the nodes' CPU time. An idle node sent 8.4 GETs for 265 KB a minute, over 7 minutes.
A read costs about 3 ms of CPU time for each GET, because readers ask for small windows. Reading ahead would save requests,
and cost egress for the windows that a reader takes from other holders, so it was not built.

Before the validators declared a node for its member's 17th lost shard, one node's bucket was down for four times `lost_after_seconds` (15 s), with 108 shards. The node stayed active, and 28 shards
moved: 7 in each such period, since challenges are the only trigger. When every bucket is down, none moves, because a move
needs `data_shards` confirming holders.

## What failed

- Repair first waited only while the mover had a backlog. A repaired shard cannot move before its relocation commits, so
  repairs filled nodes with capacities for 10 rounds, and the next round got `no_capacity`. Repair now waits above 60% of the
  room whenever the archive works.
- That does not suffice for capacities of 10 rounds, which are 25 files on each node. During the repair of 4 of 12 such nodes,
  the second round got `no_capacity` in one run, and the first in another, so the test of 100 rounds runs its next round after
  the repair. The likely cause, not confirmed, is that the uncommitted shards of 48 concurrent repairs alone exceed the limit,
  so the wait times out with nothing to move. With capacities for 30 rounds, all 3 rounds during a repair fitted, in one run.
- Restorations in place reserve no space, so up to 60 of them can pass the limit together. A node with room for 25 files
  peaked at 92% of its capacity.

## A second reader's finds

| Fault | Rule |
| --- | --- |
| In a long outage, a node was declared for its lost shards, returned at once, and used up its 16 returns in 45 s. | A node returns only once it can read an archived shard. |
| MinIO answers a flipped bit on its own disk with an error, which never counted as damage. | A read that fails before and after a successful write probe is damage. A timeout never is. |
| An erasure read the object's header first, so an unreadable object survived it. | An unreadable copy of an erased root is deleted, as on the disk. |
| An upload that completed after its timeout survived an erasure until the next listing. | After the deletion of an unverified upload, the bucket is listed every minute for an hour. |
| An erasure during the collector's check of a spare copy was postponed for an hour. | The end of the pass makes such a copy due again. |
| The parent of a rollback stayed in the archive, so an outage stopped the round. | Its holders download it. |
| Objects from a backup were not found for up to 13 days. | The owner's scrub lists the bucket first, and so does a node with damaged shards, every 10 minutes. |
| `doctor` passed an archive that kept losing objects, had an unusable file of credentials, or had never answered. | Each is a fault. |

## An outage filled the other members' disks

One member archived, and the others were 65% full. Its bucket was down for 12 times `lost_after_seconds`, its nodes were declared
lost, and their history took the room of updates, so the rounds stopped for good.

- A limit for all repair would make a real loss wait while there is room, and a refusal by the new holder wastes each rebuild.
- Declaring the node, and only postponing its moves, failed in that scenario. A declaration raises the others' repair reserves, so
  they refused updates. The node returned because blobs needed it, and was declared again, until it had no returns left.
- Chosen: validators ignore failed challenges for a day while the node claims an outage. After that it is declared, and returns only
  once it can read. Repairers poll its status, and postpone its moves while their own disks are over 60% full.

The cost is that a liar can delay its declaration by a day, and in a store that is that full, the repair of its own shards without
a limit. Such blobs count as degraded, and are repaired at once if they survive no further loss. The repairer's disk is only a
sample, so repairers with archives or large disks can still fill the small disks of others.
