# Goals and single runs of release 0.2

The manual's performance page mixed medians with single runs and with our goals, and a reader could not tell which
figures would repeat. It now has the medians and ranges, and states the limits that single runs have shown. This entry
keeps every single run and every goal with its result, as that page had them. It measures nothing new. The page defines
the figures and the machines A and B. A round's shards take the disk of A 1.3 to 2.4 s, and that of B 0.9 to 1.2 s.

The rounds on separate machines are in [222](222-figures-after-the-workers.md). Their close-to-model time, with a median
of 1.69 s and a worst round of 2.82 s, **misses** the goals of 1.5 and 2 s. Bursts meet the goals of 15 s, and of 5.5 s
with all members aggregating.

## Uneven and lossy links

With half the members on 100 to 500 Mbit/s, the goal for each is 1.25 times its own transfer, plus 1 s. The table has each round's worst member, as a multiple of that limit.

| | Time to saved | Close-to-model |
| --- | --- | --- |
| Undeclared links, three rounds (3395e6f) | 1.05 to 1.24: **missed** | 1.01 to 1.20: **missed** |
| `link_mbit` declared, the worse of two rounds (e9c0935, which is older) | 1.21: **missed** | 1.02: **missed** |

With 1,500-byte packets, the goal is 1.5 times the floor at the rate of plain TCP with CUBIC. Each figure is one round.

| Loss | Burst round | Close-to-model |
| --- | --- | --- |
| 0.01% (6fd9fa1) | 18.0 s, 1.06 times | 2.10 s, 1.29 times |
| 0.1% (b44c072) | 19.1 s, 1.06 times | 2.49 s, 1.60 times: **missed** |

Those hosts allowed the BBR congestion control that fedvault requests. **On hosts that forbid it, a burst at 0.1% loss had not ended after 100 s.**

## Scale

| Consortium, one round each | Result | Goal |
| --- | --- | --- |
| 100 members x 600 MB, all aggregating (d10761d, before the worker processes) | Burst 48.0 s. Largest aggregator 3.4 GB, storage node 694 MB, validator 84 MB | 60 s and 4 GB: met |
| 300 trainers, of which 40 run servers and aggregate (b7d5c07) | First burst 37.3 s; close-to-model 10.4 s | 31.5 s; 6.6 s: **missed** |

The 260 other trainers shared 40 machines. The slower servers' CPUs limit the reads, and sending 300 models takes 6 to 7 s.
With 1,000 trainers and 8 kB updates on one machine, the ledger's CPU time for each update is 0.53 to 0.72 times that at 40.

## Faults and background work

`python -m benchmarks.round_cases CASE...` on the [test network](../docs/benchmark.md), with sizes and rates divided by 4, on a shared 32-core machine.
A fault may add 2 s to close-to-model, beyond the reads that it makes unavoidable. Most figures are single runs from before the worker processes; [journal 207](207-cost-of-each-fault.md) has their commits.

| Fault, at the peak of the arrivals or at the close | Unavoidable, s | Added beyond that, s |
| --- | --- | --- |
| A member killed or paused | 0 | 0 to 0.6 |
| A holder or a sender stalls | 0 | 0.1 to 0.8 |
| An aggregator killed or paused | 1.6 | 1.2 to 2.0 |
| Two aggregators killed | 4.0 | 1.4, 1.7 |
| A region cut off at the peak | 1.6 | 0.8 |
| A region cut off at the close | 1.6, 0.2, 0.8 | 2.4, 0.9, 1.0: **missed** once |

| Background work, at `--scale 8`; medians of 3 ([journal 230](230-pacing-by-bytes.md)) | Burst, against a healthy one; goal 1.15 | Its progress in that round |
| --- | --- | --- |
| 20 audit reads a second | 1.00 | 243 of 281 reads |
| The repair of 8 nodes | 1.04 | 5 shards |

## Tasks

In `python -m benchmarks.tasks`, eight tasks at once move 93% of one task's bytes a second (one run; goal 90%), but **only 64 to 69% with updates of an
eighth of the size**. Neither 8 stalled nor 100 finished tasks slow a round measurably ([journal 243](243-cost-of-tasks.md)).

## Loopback

```sh
fedvault bench --traffic plain --rounds 1 --spread-seconds 5
benchmarks/peers/install.sh PREFIX
benchmarks/peers/minio_round.py --prefix PREFIX --work-directory WORK --rounds 1
```

Three alternating runs on B; medians and ranges in seconds:

| | Burst round | Close-to-model, arrivals over 5 s |
| --- | --- | --- |
| **fedvault** (a448da2) | 6.50 (6.36 to 6.71) | 1.74 (1.72 to 1.87) |
| MinIO | 3.19 (3.07 to 3.26) | 1.28 (1.24 to 1.39) |
| With release 0.1's aggregator (aa20d69), in another run | 4.02 (3.83 to 4.24) | 0.66 (0.59 to 0.72) |

The goals of 1.5 and 2 times MinIO's speed are **missed**, and **without link limits a round is slower than in release 0.1**. An aggregator machine
receives on one core, at about 400 MB/s ([journal 220](220-worker-processes.md)). On links above 2.5 Gbit/s, give each aggregator several machines, which may share a host.

MinIO is one trusted server that does not encrypt at rest, and its close-to-model time starts at the last upload of a burst.
[benchmarks/peers](../benchmarks/peers/README.md) has its settings, and Flower's, which takes 4.6 s for a burst on B.
`benchmarks/roofline.py` adds up the library calls that a round cannot avoid: 1.67 s and 0.21 s on B. Those two were measured in another run.

## Repair

Rebuilding 8.8 TB reads 73 TB. The projections divide that among 152 links of 1 Gbit/s, at the rate of `python -m benchmarks.repair_rate` on the test network
([journal 233](233-tail-of-a-repair.md)). The goal is 1.5 hours, and 400 MB for a node.

| 22 nodes, of which 2 are lost | Duration, s | From the whole run, hours | From its middle 60%, hours | Largest node, MB |
| --- | --- | --- | --- | --- |
| `--scale 8 --rounds 80`, two losses | 58, 64 | 1.56: **missed**; 1.48 | 1.37, 1.34 | 109 |
| Unscaled, 16 rounds, before the repairers were spread evenly | 19 | 2.39 | 1.59 | 245 |

Nodes that share a link divide its rate, and repair [yields to rounds](../docs/storage.md).

## A year of history

This section and the next two measure commit fdfe492, with version 1 formats and plain traffic.

`python -m benchmarks.history year DIR`, `catch-up DIR`, `relocate DIR` and `soak DIR` on B, one run each. The ledger has 2.1 million
synthetic certificates (3.8 GB), one node has 185,000 shard files, and rounds have 4 members and small updates.

| Measurement | Result |
| --- | --- |
| Round time, against an empty cluster's | 1.01, 0.96, 1.06 times |
| A restarted validator, storage node, aggregator is ready | 0.24, 0.26, 0.62 s at most |
| Reading an update of the first round, and of the last | 5.3 to 6.1 ms, 4.3 to 5.1 ms |
| Memory | Within 3 MB of an empty cluster's |
| An empty validator catches up (`--members 40`, on A) | 533 s, in 47 MB |
| A storage node rebuilds its database | 127 s |
| `storage status`, `audit impact`, `ledger log` | 12, 36, 130 s; at most 100 MB |
| 1.5 million relocations from a sender that never yields, on a busy host | 2,122 a second. A round takes 260 ms against 223 ms; the validator grows to 59 MB. |
| A round during 400 relocations a second | 1.03 times; 1.13 times (149 against 131 ms) while one node also plans 185,000 repairs |
| 1,000 rounds | Each 200: 0.97, 1.00, 1.03, 1.00, 1.01 times a new cluster's round. After round 400, no process grows by more than 1.1 MB, and open files and the vote log are constant. |

## Audit

`python -m benchmarks.audit_replay` on A, while its host was busy. The goal of 3 times the 0.52 to 0.56 s that hashing the inputs
takes on one core is **missed**.

| Command | Seconds | Times the hashing | Largest process |
| --- | --- | --- | --- |
| `audit verify` | 1.96, 1.96, 1.99 | 3.6 | 76 MB |
| `audit replay`, which also receives, decrypts and re-encodes | 3.41, 2.91, 3.07 | 5.5 | 324 MB |

## Commands

Median seconds of up to 10 calls with 4 members, all on 4 cores of A, from the start of the process:

| Command | 12 KB | 60 MB |
| --- | --- | --- |
| `--help` | 0.11 | 0.13 |
| `Client.submit_update`, connected | 0.04 | 0.33 |
| `submit --round`, `submit --parent` | 0.41, 0.40 | 0.75, 0.80 |
| `model get`, `update get` | 0.38, 0.27 | 1.31, 1.35; half of it is the first use of memory |
| `audit verify` | 0.28 | 0.83 |
| `round show` | 0.26 | 0.29 |
| `cluster start`, one call | 2.8 | 5.2 |
