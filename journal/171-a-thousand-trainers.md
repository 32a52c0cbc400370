# The ledger's CPU time with 1,000 trainers

## Problem

With 1,000 trainers, the validators' CPU time for each update must stay within 1.5 times that with 40.

All figures are from one 32-core machine that other work kept at a load of 70 to 200, and of up to 630 with 1,000 clients. Equal
runs differed by up to 40%, so no duration here is a result, and only large differences in CPU time are.

## One replica without sockets

`python -m benchmarks.trainers` gives prepared messages to one of 40 replicas. In a burst, every update is pending before the first
block. Milliseconds for each update, in three alternating runs:

| Version | Burst of 40 | Burst of 1,000 | 1,000, one block each |
| --- | --- | --- | --- |
| Before | 1.98, 1.98, 1.96 | 3.76, 3.76, 3.03 | 4.63, 4.43, 3.65 |
| Only A: cache the check of a blob's receipts | 1.70, 1.74, 1.99 | 1.37, 1.47, 1.83 | 7.14, 5.59, 5.35 |
| Only B: list the missing trainers once for each snapshot | 1.77, 2.14, 2.02 | 3.21, 3.22, 3.78 | 4.72, 4.55, 5.30 |
| Both | 1.64, 1.68, 1.94 | 2.08, 1.98, 1.69 | 3.86, 3.57, 4.13 |

With 40 trainers and one block each, it was 4.5 to 5.2 before. The last column shows no change beyond the noise; A's slower runs
there did not recur together with B.

An update has 15 signatures, so about 270 pending ones fill the signature cache of 4,096. Beyond that, each was verified on arrival,
in its block, and after every commit that left it pending. A adds one entry for each blob, whose key includes the nodes' keys and
states. A larger signature cache was rejected because every storage node would also fill it.

## A cluster

40 members with a validator and one storage node each, 5 aggregators, real clients, updates of 8.4 kB, and bursts. The same load is
`fedvault bench --trainers 1000 --layout benchmarks/layouts/tiny.json --arrivals burst --traffic plain`, but that has 4 nodes a
member. Milliseconds of all validators together, for each update, without the warm-up round:

| Version | 40 trainers | 1,000 trainers |
| --- | --- | --- |
| Before | 227, 174, 204 | 306, in 84 blocks |
| A and B | 225, 248, 256 | 136 and 163, in 23 and 22 blocks |

The ratio is now 0.53 to 0.72, because larger blocks share their votes among more updates. The two runs with 1,000 had different
background loads and other commits between them, so their difference is not the gain of A and B. In a profile of one validator,
B took `find_missing_members` from 4.6% of 735 samples to under 0.5% of 619.

That profile had 4.5 to 6.1% in `find_update`, which each poll for the model called. The poll now skips it. That was not measured
again.

## Suspects that were left

| Suspect | Finding |
| --- | --- |
| Encoding and hashing the round's state for each block | With one block for each update, 1,000 trainers cost no more than 40 |
| `ReserveRound` to all validators | Constant for each update; its handler had 0.4 to 1.3% of the samples |
| Polls of waiting clients | 8 to 16% of the samples, with `find_update`. They grow with the length of the round. |
| The config and the group keys | 419 kB, and 140 kB for a generation of `models`, against 31 kB and 6.5 kB. A rotation with 1,000 readers committed. Each change stores a whole config, so a member's budget of config changes costs 13.5 times as much disk. |
| `MAX_MEMBER_COUNT` | It now bounds each role, so neutral organizations fit beside 1,000 trainers |

## 300 trainers on the test network

`bench --network equal --trainers 300 --aggregators members --scale 32` founded and started, but did not finish its first round in
two attempts on the shared machine, which were stopped after 330 s and about 150 s.
About 70 s into that round of the second attempt, 26 updates were certified, calls to validators were timing out, and the machine
had 172,000 TCP sockets and under 5% idle CPU. Whether an idle machine finishes is unknown. With 6 servers and 102 trainers of 512
bytes, two in each process, the rounds finished and the models matched.

## Later attempts

| Suspect | Finding |
| --- | --- |
| A head has every update | With 1,000 it has 52 kB, and takes 0.03 ms to encode and 0.16 ms to decode and hash. Nine for each trainer are 1.7 CPU seconds a round (calculated). A barrier used to return 40 of them, and [now at most one](640-asking-only-a-quorum.md). A count and a Merkle root would change the state, the bundles and every reader of a round for that, so it was not built. |
| An update's `FindRecord` reply | 3.5 kB with 40 trainers, and 3.7 kB with 1,000. Unchanged. |
| Each commit filtered every statement that the pool had seen | 19% of a profile with 5 updates a block. They are now grouped by round. With one block each, an update took 5.73 and 4.18 ms instead of 6.32 and 5.66. A burst took 1.54 and 1.58 instead of 1.58 and 1.70. |
| `reserve_round` rebuilt its dictionary | It is pruned only when a round changes. Not measured. |
| 16 signature checks for each update | 15,837 for a burst of 1,000 updates without reservations, so at most 6% are repeated. The 16th is the reservation's, without which a client key could block its member's round. |
| Polls of waiting clients | They [slow down](640-asking-only-a-quorum.md) to under a third in a long wait. |
