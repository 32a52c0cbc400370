# 691. The whole suite, and a second reading of the changed tests

## Problem

The changes of [600](600-data-connections.md) to [690](690-review-of-the-transfers.md) were written in parallel, and each ran only a part of the
tests. A reader who wrote none of them ran the whole suite on 6cd6538, with a load average of up to 200 on 32 cores. It also compared each changed or
deleted test with its version at cf33d25.

## Failures

| Test | Cause | Fix |
| --- | --- | --- |
| The pieces of a stalled connection, once in four environments | The product. An acknowledgement's delay of 250 ms races with the stall timer, so healthy connections can seem stalled. Their copies used all the credit in about a quarter of 50 transfers. A piece that had really stalled then waited for its connection's timeout: 7.5 s, or 600 s in the test | Without credit, a session with nothing else in flight sends one copy at a time. With a credit of 0 the test hung every time, and now passes |
| A missing `fsync` in the validators was not detected | A concurrent benchmark called `os.sync`, which writes every file system of the machine, also the test's volumes in their own mount namespace. This is inferred from the overlap of the two tests | A benchmark syncs only its cluster's file system |
| Early connections to an update's holders | The test. Two later changes open connections for a model, which it counted too | It selects by size, and compares with the first shards sent, so that a hedge under load changes nothing |
| Private names | The round simulator read the scheduler's count of bytes, and had a method with the name of a private one | A public attribute, and another name |

I considered a refund of the credit for each copy that arrives first. It would not help once needless copies have used the credit, and it allows more
copies exactly when a link is congested.

After the fixes, all 4,980 tests passed on 65d5a1e. Under the same load, 188 tests of the transport and the workers passed 26 times in a row, and 80
tests with clusters or process pools 5 times. In those runs, the costs in `test_round_costs.py` were at most 78% of their bounds.

## Tests that accept more than before

Each follows a decision that gives something up. None can be restored without reversing it.

| Test | Before | Now | Reason |
| --- | --- | --- | --- |
| A decided input is lost, and aggregators restart | Any one machine sufficed in that schedule, because it had read its standby partitions too | One active machine of each partition must keep running. A model of one slice keeps the case of a single machine | Standbys wait ([620](620-what-standbys-read.md)), so no running machine has the other slices. Promise 5 assumes one in each committee |
| Repair under round traffic that never stops | 25 to 30% | Exactly 10% | 25% lengthened an aggregator's reads by 31%, and the goal is at most 15% ([651](651-one-bucket-for-background-work.md)) |
| The plaintext of unfinished reads | 128 MB | 400 MB. The planted bug has 16 trainers instead of 8, to exceed it | Stock hosts need about 100 busy connections. The gain was not measured by itself ([610](610-workers-own-their-connections.md)) |
| One member's memory for connections in `docs/limits.md` | 0.31 GB | 0.50 GB | A session has up to 17 connections, so an organization may have 512. No other figure of that table rose |

## Restored

The test of the distributed benchmark no longer passed `--config`. A test of that option is back, with its former assertion.

## Changes that hold

| Change | Why |
| --- | --- |
| Planted bugs | None was removed, and each is caught. One pattern is narrower, and one patch moved with its code |
| Lies about measurements | They are now signed, so they pass the first check. The lie of an unknown member went with the names in the format. Only agreed rows are decoded |
| An aggregator that omits an input invents the norms | No correct machine measures that input set. It now also signs the decision |
| A forged or stale answer to a read barrier | Both faults moved to the header that the barrier now returns |
| Poll delay, `PauseRepair`, doubled windows, paced windows, a worker's slots | The mechanisms are deleted. Counts of a poll's calls, the link model, the paced rate and the cancellation of unsent calls replace their tests |
| Holder probes, priorities, doctor's check of BBR | Moved. The first two keep their schedules, and the last now asks a running server |
| The hedge for a silent holder | The bounds are 0.8 and 2.9 s, and were 0.8 and 4.6 s |
| Reads beside four faulty nodes | Every update is read, instead of one |
| The size of a read's request | The same 8 MiB under another name |
| An aggregator's retained objects, a new test that was changed again | It counts only models' slices, and now requires exactly one model's. It no longer counts rounds and tasks |

## The fixes of the review

| Commit | Reading |
| --- | --- |
| 56a6c387 | A transfer is spared only if its projected end is under the timeout plus the typical duration, so a constant rate ends before twice the timeout |
| 7986b1ef | After an early failure, the last source of a job counts as the replacement instead of the next one. The number of votes is the same. A replacement that has completed still votes |
| 7eda4be0 | A report that keeps changing is complete every 8 s, and one that stops changing is repeated as before |
| 62283eb7 | Three other organizations must each gain, so one of them is correct, and its gains are bounded. A machine that had finished before it became slow keeps the shorter timeout, which only starts reads sooner |

## Duplicates and dead code

A search for repeated lines in the changes found six pairs of the same shape, and no logic that is written twice. One method and two counters had no reader
outside of tests, and are deleted.

## A reading of the late fixes

A model that wrote none of them read 0f56e0b2, 8916cbdb, a95f9e75 and 94c7b30, and found no fault. The checker of 94c7b30 refuses more than before. The test of 8916cbdb
compares the early connections with the first uploads instead of the final holders, which a hedge may change.

**The lost decided input is a weakened fault test, and must be restored.** Its original case, in which all aggregators of `SMALL` but the first restart, fails at 4795f630: round 1
gets no model. It also fails with `CATCH_UP_SECONDS`, `IDLE_SECONDS` or both at 0, so the constants of the standbys do not restore it. Promise 5 still holds as written.
