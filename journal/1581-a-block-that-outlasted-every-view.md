# 1581. A block that outlasted every view

Explains the stall in [1600](1600-where-a-round-spends-its-time.md). **Found by** a model that measured 200 trainers on 40 machines.

**Symptom.** Without a fault, the ledger committed no update of the first burst for 150 s. Then it committed all 200.

**Cause.** The check against copies of [960](960-copies-of-another-members-update.md) read one row for each member and update, to find the uses that version 2 recorded.
A missing row takes four SQLite queries, so a block of 200 updates took 164,800. The leader built it for about as long as the longest view timeout, 8 s, and the
others nullified the view first. The next leader started again with the same records. No release has that check.

The machines' samples show it: during the stall one machine after another used a whole core for 5 to 10 s, while most others used a quarter. All were busy together only once, in the 7 s before the commit.

**Fix.** One scan fetches the committed rows of a fingerprint. The same lookups then run against it and the uncommitted writes, so the rule and its messages are unchanged. So is the consensus code.
No other rule reads a row for each member and update.

| On one shared machine, one run each | Before | After |
| --- | --- | --- |
| 4 validator processes commit 200 simultaneous updates | 68 s | 0.9 s, and 3.0 s in a second run |
| The same with 300 | 58 s | 1.6 s |
| CPU time to build a block in SQLite: 200 members, round 1 | 8.3 s | 0.7 s |
| The same, round 2 | 2.1 s | 0.2 s |
| 40 members | 0.12 s | 0.02 s |
| 40 members in 16 tasks, a full block of 512 updates | 2.3 s | 0.4 s |
| 1,000 members, a full block | Not run | 2.6 s |

So 40 trainers were below the limit, also after a pause of the quorum, which leaves at most one update of each pending in a task. With 16 tasks, a machine 3.5 times as slow would have reached it.

**Test.** `test_read_count_does_not_grow_with_the_members` counted 184 reads for 4 updates at 40 members, and 40 at 4 members. The simulator charges no time for a check, so it cannot show the stall.

**Cost.** None in the product. The tests' `MemoryStore` now keeps its keys sorted, because each scan read all of them. The run on 40 machines was not repeated.

## Inferred, not measured

- Round 1 is probably slower because each read verifies its key range, and the range of the missing rows still contains the large config.
- The 21 GB were probably an effect. A waiting client asks one validator after another, and each then sends the record to all at every heartbeat. The traffic was highest just before the commit. That is unchanged.
- The 3,222 reads that then failed with `no_quorum` were probably of storage nodes that lacked the block while their read barriers timed out. The aggregators' retries read every update.

The view timeout still ends at 8 s, unless the validator's own timers are late. A full block for 1,000 members needs a machine that is less than three times as slow as this one.
