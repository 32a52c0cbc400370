# 146: Lying members in the simulator

## Problem

The simulator's faulty validators attacked votes and blocks, and its workload had no repair and no large record. A review then
found two faults that need no false vote: starved background records (journal 143), and a leader that replaces an update's
holders. No seed could have shown either.

## Decision

A quarter of the seeds now start honest tasks: a rotation of a decryption key, a proposal of over 4 KiB, or the repair of a
node. Each must finish after the faults end. Most faulty validators of those seeds get a behavior that misuses records. 15% of
all seeds start from a version 1 genesis.

| Option | Why not, or why |
| --- | --- |
| Tasks in every seed | They keep blocks flowing, which would hide bugs that need an idle ledger |
| Fixed records that are retried | A front-runner invalidates them; real servers then build new ones |
| A generator per task, which yields the records that the current head needs | Chosen |

On the code without the signed holder list, the new check reported `replaced holder` in 2 of the first 200 seeds, once for an
update and once for a model. The review had tested only updates.

With that list, 5,000 further seeds with 4 validators, 1,200 with 7 and 200 with 10 had no failure.
After the ledger restricted who may repair a blob, seed 224 with 7 validators failed: the simulated repairer was a removed
member's node. With a permitted one, that seed passed, among 3,000 with 4 validators and 1,500 each with 6 and 7.

The first 200 seeds took 11.9 and 11.2 s of CPU time, against 7.8 and 8.5 s in release 0.1, on a shared machine. They commit 20%
more blocks. A profile showed no single cause, and I kept the size of the default sample.
