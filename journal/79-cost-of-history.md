# What a year of history costs

[78](78-synthetic-year.md) describes the synthetic history and its limits. Each scenario ran once, with the default
configuration, on 32 AMD EPYC cores.

## A year against an empty cluster

`python -m benchmarks.history year DIR --rounds 30 --relocation-seconds 45`, on an idle machine: 4 members, 2.1 million
certificates (3.8 GB a validator), 185,000 shard files on one node. The page cache was warm.

| | With a year | Empty | Ratio |
| --- | --- | --- | --- |
| Round, medians of three sets of 30 alternating | 121, 123, 124 ms | 120, 117, 125 ms | 1.01, 1.05, 1.00 |
| Validator ready after SIGKILL | 0.24-0.32 s | 0.24-0.25 s | |
| Storage node ready | 0.23-0.26 s | 0.21-0.25 s | |
| Aggregator ready | 0.51-0.63 s | 0.48-0.56 s | |
| Resident: validator, node, aggregator with workers | 42, 39, 101 MB | 41, 36, 102 MB | |

Reading an update of round 1 takes 5.5-5.8 ms, and one of round 525,095 takes 5.0-5.6 ms (medians of 40, three times).

| Operation | Time | Peak memory |
| --- | --- | --- |
| A storage node without its database follows 3.15 million records and finds its 185,000 files | 191 s | 59 MB |
| `ledger log --json`, 3.15 million records | 206 s | 100 MB |
| `ledger log --from-index`, the last 1,000 | 0.25 s | 48 MB |
| `audit impact` over 52,560 rounds, with manifests of 4 members and no model | 53 s | 46 MB |
| `storage status` | 14 s; 13 s with a lost node | 46 MB |
| `evidence list`, with no evidence | 0.2 s | 40 MB |

The first, second and fourth ran at the same time. A node that has also lost its files needs their repair on top.

## An empty validator

`python -m benchmarks.history catch-up DIR --members 40`: 2.1 million certificates with 14 receipts each, 367,507 blocks,
3.9 GB, from one other validator, on a machine at load 10 to 100.

It reached the head in **508 s**, with 342 s of CPU time and a peak of 47 MB; the goal is 900 s. Both processes were
suspended once, and those 1,283 s are subtracted. With two of 40 validators there is no quorum, so this excludes the
one commit that a validator without a vote log then needs before it votes.

## Relocations

In the `year` run, one node is declared lost, so the measured node plans all its 185,000 shards. A generator submits
signed relocations and, unlike a repairer, **never yields to a round**.

| Offered load | Committed | Round median / mean / max | Empty cluster, alternating |
| --- | --- | --- | --- |
| 400 a second, which is 1.5 million in 63 minutes, in one burst each second | 402 a second | 171 / 212 / 397 ms | 134 / 140 / 193 ms |
| 16 full records in flight | 2,256 a second, for 45 s | 630 / 614 / 854 ms | 148 / 149 / 183 ms |

So the ledger has 5.6 times the rate that the design case needs, but **the validators alone do not keep relocations from
delaying a round**: 73 ms on average at the design rate, and 0.47 s when saturated. The likely cause is that a round is
several blocks in sequence, and between them a leader with no round record fills a block with 32 KiB of relocations, at
0.25 ms of CPU time each. What protects rounds is the repairers' pacer, which holds commits back during round traffic;
these figures are the cost without it. Holding background records in the validators while a round advances would close
the gap. It changes when view timers run, and was not tried.

`python -m benchmarks.history relocate DIR` commits all 1.5 million with the validators alone. It was **stopped after
600,064**, for lack of time: 1,890 a second on 6 cores of a machine at load 80, which projects to 13 minutes for all. A
validator had 56.6 MB after the first half of those and 56.9 MB after the second, and 26 open files.

## 1,000 rounds

`python -m benchmarks.history soak DIR`, on the idle machine: 4 members, back-to-back rounds, the same 4 clients throughout.

| Rounds to | 200 | 400 | 600 | 800 | 1,000 |
| --- | --- | --- | --- | --- | --- |
| Median round, ms | 113 | 125 | 137 | 135 | 134 |
| Validator CPU s in these 200 | 5.7 | 6.0 | 6.3 | 6.0 | 6.1 |
| Validator, MB | 46.1 | 47.2 | 47.2 | 47.2 | 47.2 |
| Storage node, MB | 36.7 | 38.3 | 39.6 | 40.1 | 40.2 |
| Aggregator with workers, MB | 102.3 | 102.8 | 102.8 | 103.3 | 103.3 |
| Clients' process, MB | 78.7 | 79.5 | 79.9 | 78.9 | 80.0 |

Open files never changed (43, 27, 63 and 113), nor did the vote log (2 MiB). The database's WAL stayed at 4.2 MB.

Latency rises by a fifth over the first 600 rounds, and then stays. The cause was not found. It is not the length of the
history: after 525,000 rounds the ratio above is 1.0, and an earlier soak on a loaded machine had no trend (379, 381,
330, 317 and 473 ms).
