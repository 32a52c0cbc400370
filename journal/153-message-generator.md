# A generator of one member's messages

## The problem

A review of 0.1 found nine faults that one lying member could cause, and no test had found any. Scripted liars, such as those of
[146](146-lying-members-in-the-simulator.md), repeat known attacks only.

## The design

`tests/adversary/` takes the message types from the servers' unions and their fields from the annotations. A message starts as a
template's valid value or an observed one, gets up to 3 mutations, and is signed afterwards. Two general reactions replace scripts:
mutate another party's pending record, and copy each value that it discloses into the member's own records.

| Choice | Reason | Rejected, without a trial |
| --- | --- | --- |
| It runs in the liar's validator | It sees pending records, builds blocks, and can execute a record before it sends it | An outside client cannot rewrite a record as the leader |
| Mutate, then sign | The rules after the signature check run | Mutated bytes fail at the decoder or the signature |
| Spread each budget over the run, and keep half for reactions | A member has 16 key rotations | Unpaced edits would use them before any honest proposal |
| A limit of 10 rounds for a governance record | It does not depend on the machine | A limit in seconds |

## Planted bugs

Each is patched into every process. Times are for two tests at once on 2 cores, one run each.

| Bug | Violation | Time |
| --- | --- | --- |
| A public pending generation must have a distinct key, and rounds use due keys | "the aggregator that left by round 7 opens the update of member-00 in round 8" | 32 s |
| No proof of possession | "the key of member-00-storage-3 and admin_key of auditor-1 have the same public key" | 21 s |
| Deferred records take the block's budget, and failed checks are free | "submit_proposal of member-01 is unfinished after 10 rounds" | 104 s |
| Unsigned holders | "has holders=(9, 6, 1, 10), but its sender chose (9, 6, 1, 5)" | 25 s |

The messages are from separate runs. [100](100-verifiable-group-keys.md) removed pending generations, so the first bug imitates
0.1 with four patches. The third starves a large proposal, where 0.1's review starved relocations.

## Results

Seeds 1 to 4 passed 5 cycles each, about 55 rounds and 640 blocks; only seed 4 ran the final generator. It committed records of 14
of the 17 types of version 2. No honest server's memory grew by more than 15 MB with seeds 1 and 4.

The first version sent every type at a constant rate, and aggregators confirmed 0 of its 40 generations, because a rotation is due
for only a moment. With a burst after each change of the config they confirmed 23 of 582.

Still shallow: no `StoreRepairedShard`, `StoreModelShard` or `ReadMirror` was accepted, and no generated relocation committed. The
liar's servers answer requests correctly, and its 50 messages a second come nowhere near the memory bounds.

## A run that missed a planted bug

The whole suite on 2 cores failed once: in 8 cycles the liar never kept the newcomer's key. From reading, there were two causes. It tried each
disclosed value once, with a sequence number that its other edits could take first, or in a field that they then overwrote. And a slow machine
needs more rounds for a cycle, so the budgets were spent early, and every later cycle failed for the same reason.

The liar now competes with an open proposal after every commit, and keeps a fifth of each budget for that. The test, its seed and its
cycle count are unchanged. With two runs on each pair of cores, 10 of 10 found that bug, in 37 to 44 s. The other three bugs were found in
6 of 6, 2 of 2 and 3 of 4 runs; I stopped the fourth run of the starved proposal after 210 s, and do not know its cause. Five more
runs found it in 40 to 98 s.

A second reader found that the reserve also made the run against the real product milder: front-runners could spend only 80% of each budget.
The original pacing is back, and only a run with a planted bug keeps a reserve. That bug was then found in 7 of 7 runs, the slowest in 128 s.
