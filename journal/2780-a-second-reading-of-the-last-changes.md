# 2780. A second reading of the last changes

## Problem

[2670](2670-a-second-reading-of-the-tests.md) ends at b183dbce. A model that wrote none of the later changes read those of the tests, the
benchmarks' checks and the source up to 36b2ba03. It also compared the tests with those of release 0.3, and ran the reproduction scripts of earlier bugs.

## One regression

With the plan's momentum, a masked submission outside the integrations fails with `unavailable` if the model before its parent is unreadable. Release 0.3 did not
need that model. [2750](2750-noise-in-the-client.md) chose this, because the update could otherwise lack its noise, but no known issue said so. One does now, and its
test also runs the workaround. It takes more failed holders than the store tolerates, and loses nothing.

## Changed and deleted tests

| Change | Verdict |
| --- | --- |
| `test_lost_previous_model_stops_only_a_program_that_may_have_added_momentum` | Its old expectation was the leak: an integration finished an earlier process's update without the previous model. But the new version ended no round. **Restored** in `test_lost_previous_model.py`, which fails without the fix: the others end the round, and the waiting integration continues. |
| A query with 8 paused validators became one with 10 | **Restored** beside it. |
| The test of 100 rounds allows a file of round 1 in the trash | Holds. That node must not have archived it, and all 30 shards of the round must be archived. Three rounds during the repair are new. |
| The unit test of postponed moves is deleted, and its cluster test reversed | Stricter. The wait no longer exists ([2760](2760-a-lost-node-is-always-repaired.md)), so the repair must finish while the node still claims an outage. |
| Two known issues of noise are deleted | Hold. Each is an ordinary test, with more cases. |
| The noise's key has no fingerprint; the history checker drops a last clip factor | Hold. Both follow the specification, and are still exact comparisons. |
| The history checker's lying trainers, and its tolerance for 8 bits | Stricter. It computes each expected exclusion from the lie, and now compares every bit of a model. |
| `test_round_costs.py` disables the echo of a slow validator | Holds, like the other timed requests there. The bounds are unchanged, and a test in virtual time counts the echoes. |
| Shards selected by name; a fault's shorter description | The same assertions |
| The 0.4 fixture's test required an archive without any fault | It now allows `slow`, which one request of 2 s causes on a loaded machine. Every other fault still fails it. |

## Compared with release 0.3

A script compared the syntax trees of e177f8dc and 1a5e76dc, which have 2,463 and 3,215 test functions. 111 names are gone, and
[2210](2210-second-reading-of-the-tests.md), [2460](2460-a-second-reading-of-the-tests.md), [2461](2461-a-second-reading-of-moved-shards.md) and 2670 cover the commits that removed them.
Outside the integrations, 31 remaining tests had lost a number other than 0 or 1 or an assertion, or gained a skip or timeout. Each was read again, with the changed
lines of the history checker, the harness and the simulators. None is weaker than those entries say. The released fixtures are unchanged.

- No earlier reading covered 729f6bb8 to d7447a6b, or all of db6081a2 to ab2c484c. Nothing became weaker there.
- Two tests expect a node to return beside another with its address. Version 4 shares ports, and version 3's refusal is still tested.
- A simulated seed now also draws version 4, so it is not the scenario that it was. The generator draws version 3 for 10% of the seeds instead of 50%.

## The source

The review found no weaker check and no changed stored format. Only the demo sets the aggregators' timeout factor, so the other clusters of the tests have
production's timeouts. Every timer of a round's coordinator uses the scaled clock.

28 cases of the new tests that could depend on timing ran once on 2 cores, beside the scripts below. Only the 3 known issues failed. One risk remains:
`test_paused_leader_resumes_before_the_next_round` could pause two validators if the view changed between two hosts' queries. That was not seen.

## The reproduction scripts

146 of 150 passed on 1a5e76dc, in one run with five at a time on five cores of a loaded machine.

| Failed scenario | Cause |
| --- | --- |
| A restarted trainer after the loss of the previous model | The regression above, in the script's set-up. The unchanged script passes in plaintext, and masked if the other members submit before the loss. |
| A node that restores an empty disk must not be declared lost | A known issue ([2640](2640-a-node-that-loses-many-shards.md)), which has no test. With `lost_after_seconds` at 15, the node was declared after 48 s, and returned 13 s later. An earlier run had passed. |
| Idle time after five idle rounds | A known issue. In this run, a member already missed round 3 of the set-up, which idles for 5 s of its 6 s deadline. |
| A mapping with another `lora_alpha`, and a hook that restores weights | Deletions that 2210 confirmed. Its Flower case is refused. |

## Six later changes of tests

Another model, which wrote none of them, read these. The first two tests had failed in CI, and the product was right in both.

| Change | Verdict |
| --- | --- |
| ebb7df55: `certify_wrong_model` waits for the certificate, instead of reading the model | Holds. Every aggregator lies there, and a read that used the invalid shard returned an error, as promise 2 allows. No assertion changed, and each test still reads that model later. |
| ebb7df55: a `bfloat16` Trainer's update may get noise, although momentum gives its values more bits | Holds. That round had the tolerance of an update without noise, and now has the specified half unit, like round 1. The measured noise had a median of 0.24 units, against 0.25 in round 1 and 0.001 with `float32`, whose tolerance is unchanged. This test bounds the noise, and does not require it. |
| 8d9ceeb0: the 0.4 fixture's archive may be `slow` | Holds. It drops only an assertion about time: a request of over 2 s. Every other fault, a report of damage or a missing shard still fails the test. |
| ef9fd2f0: the paused leader's test has 7 validators and 4 rounds with a fault, instead of 4 and 2 | Holds. Without the benchmark's `SIGCONT`, and with a timeout of 45 s, it fails in round 2. It passes as it is. |
| 5ef8818b: `test_round_costs.py` waits longer for each server's counts | Stricter, by reading alone. A late server was left out of the sums, and the bounds are unchanged. |
| 894da6c6: a known issue's outage lasts until a shard has moved | Holds, and still fails as expected. It counts the other nodes' shards, which is the issue's symptom. Its suppressed timeout is reached only once the issue is fixed. |
