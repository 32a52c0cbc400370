# A sweep of held records

## The problem

CI missed the planted bug `update_holders_unsigned` in 8 cycles of the random liar of [153](153-message-generator.md). On 2 idle
cores, 2 of 4 runs had not found it after 240 s, so a slow machine was not the cause.

| Bug | What detection depended on | Evidence |
| --- | --- | --- |
| Unsigned holders | A valid mutant among 30 draws; a race that the original has already entered; and a usable node of the liar, whose own random records drain and lose them | 4 runs: a mutant for 103 of 308 observed updates, and 28 of 320 rewritten. In one run the liar had no active node at two samples, and rewrote 0 of the last 48. |
| No proof of possession | An edit that commits in time, is not overwritten, and has budget left | From reading, and 153; not measured again |
| Deferred records | A random invalid record at a false height in every leader's pool for 10 rounds | 3 of 4 cycles found it. From reading, the run of over 210 s may have been a starved relocation: the repair came first, and has a timeout of 180 s. I did not reproduce it. |

The unauthorized aggregator in CI's log was the liar's own, after its random key rotations and its removal. The attack does not use it.

## The design

A second strategy, `sweep`, removes the three dependencies. The planted bugs' tests use it, with one cycle instead of up to 8.
The product must pass both strategies, and the random one sends what it sent before.

| Dependency | Replacement |
| --- | --- |
| Races | Each honest client, aggregator and storage node holds its record until the liar releases it |
| Draws | `choice` is enumerated: each field with each replacement, and each template with each disclosed value in each field of its domain |
| The liar's remaining nodes and budgets | It executes each candidate locally, and commits only one that invalidates the held record, once for each refusal |

It also forwards invalid records at each false height, after each sweep and every second. Templates need no change for the enumeration.

| Option | Result |
| --- | --- |
| Commit the first candidate that invalidates the record | Missed the blocked generation in its one run. The sweep now prefers an attack that needs a disclosed value, and never reverts one. |
| Hold the liar's own servers too | It spent attacks on its own model records, which could hide the same attack on an honest one |
| Sweep during the random traffic | Not tried: that traffic destroys the nodes that the attack needs |

## Results

These precede the partitioned round. A busy pair of cores had two runs and four busy loops. The others had 10 runs on 10 cores.

| Test | Passed | On a busy pair, 12 runs | Others, 14 runs |
| --- | --- | --- | --- |
| Unsigned holders | 26 of 26 | 71 to 129 s | 57 to 98 s |
| No proof of possession | 26 of 26 | 35 to 65 s | 25 to 56 s |
| Deferred records | 26 of 26 | 51 to 86 s | 43 to 66 s |
| Blocked generation | 26 of 26 | 58 to 106 s | 46 to 89 s |
| No planted bug | 26 of 26 | 64 to 116 s | 52 to 101 s |

The random strategy without a planted bug failed 2 of 20 such runs with "the anchor ends epoch 0 but lacks its epoch proof". The checker
omitted a proof when the last block ended an epoch. `test_checks.py` failed with that message before the fix; 21 of 21 runs passed after it.

With the partitioned round, at load averages above 100 on 32 cores, each of the five sweeps passed 2 of 2 runs, in 63 to 139 s.
The random run failed 2 of 3, because its liar sent only 2 or 3 proposals and the test requires a committed one. Rounds now continue
until the liar has that coverage, and 6 of 6 runs passed.

## What remains

The deferred records expire after 10 s, so a liar that stalls for longer would miss that bug. No test now shows that the random
strategy finds a planted bug; it shares its templates, signatures and checks with the sweep. The sweep does not send a valid record that
leaves the held record valid.
