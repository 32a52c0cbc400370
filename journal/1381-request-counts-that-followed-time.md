# 1381. The bound on validator requests depended on a round's duration

Revises [660](660-costs-by-role.md). **Found by** a full run of the suite on a machine with six times more runnable processes than cores.

**Symptom.** `test_round_costs.py` counted 101 validator requests for each update, against a bound of 100.

**Cause.** The test was wrong. It counted requests that timers send: hedges, lag checks, the nodes' renewed read barriers, and the polls of the benchmark's own observer.
To reproduce it, 4 of the 7 validators were stopped by signals, again and again with gaps of 0.1 s. Requests for each update, in two or three rounds each:

| Pause | Round | With the timers | Without them |
| --- | --- | --- | --- |
| None | 1 to 2 s | 59 to 77 | 48 to 52 |
| 0.3 s | 3 s | 75 to 82 | 55 |
| 1 s | 7 to 9 s | 138 to 139 | 52 to 54 |
| 2 s | 15 to 19 s | 192 to 249 | 60 to 63 |

The product wastes none of them: a client cannot tell a slow validator from a faulty one, and a barrier expires.

**Fix.** The test disables those timers in the members, storage nodes and aggregators. What still varies is the number of blocks that followers poll for.
The bounds fall by more than the counts do, so that a smaller regression exceeds them:

| Members | Count and bound before | Now |
| --- | --- | --- |
| 7 | 60 and 100 | 49 and 85 |
| 14 | 114 and 200 | 78 and 160 |

**Tests.** The planted polls count 441. `tests/unit/client/test_timed_requests.py` bounds the rates of the hedge, the lag check and the renewal, and
each of its tests failed with a shorter interval. `test_read_barriers.py` already bounds a barrier's hedges.

**Limits.** The bounds on storage nodes, aggregators and bytes are unchanged, and still include hedged transfers. Under those pauses, storage nodes had at most 146 requests of 200, and aggregators 47 of 70.
The model that read the tests wrote this replacement, so it has had no second reader.
