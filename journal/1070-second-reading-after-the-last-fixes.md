# 1070. A second reading of the tests after the last fixes

Revises [880](880-second-reading-against-release-0-2.md).

A model that wrote none of the changes read every hunk of `tests/`, `docs/limits.md` and `docs/promises.md` from e688468 to 9014770. Its own repairs, in the first table, have had no second reader.

## Repaired

| Test | Was | Now |
| --- | --- | --- |
| The timeout after an outage | Weaker, and it hid exclusions during a slow restart | The product is [fixed](1071-exclusions-during-a-slow-restart.md). Holders that return after a pause of 75 s are still too late |
| `test_exclusions.py` | It took its timeouts from the product, and passed with 42 s instead of 75 | Its own constants |
| A member's pending records | The share came from the product, and no test covered the bytes on which 1.23 GB depends | Exact numbers for both |
| The history's operator | It repeated any proposal that was refused for a new model | Only a rollback that abandoned no model before, and abandons one now. A run that forced this passed the checker |
| The last approval without a quorum ([935](935-last-approval-without-a-quorum.md)) | Its only test went with [1030](1030-newcomers-without-a-vote-log.md) | A new one, which fails with the read barrier |
| A newcomer without a vote log, while a founder is down | The expected failure was deleted, although the simulated ledger still waits | The same scenario asserts the wait, and that it ends with the founder's return. That is two faults with f = 1 |
| Near copies from two copies of a home | It copied a home in use, whose temporary files can vanish | `copy_home` |
| No second request after lost reservations | It needed a file on all 4 validators, and the client waits for 3 | It needs 3, and deletes all |

## Looser for a reason

| Test | Change | Verdict |
| --- | --- | --- |
| A member's pending records | At most 512, as an expected failure; now exactly 608 with 8 forwarders | It never passed with 512: there were 2,048. Each further forwarder adds 16 |
| The ledger's growth | 56 and 30 MB; now 65 and 32 | The expensive member spends a new budget too. 0.2 had 77 and 33 |
| The vote log's syncs | Twice as many | The cost of [936](936-durable-last-vote.md) |
| The round simulator's checker | It accepts an exclusion after the decision | Only of an input that is lost for good, after its own 300 s, and if the round ends. A second decision still fails |
| Newcomers that complete a quorum | Two tests now assert a refusal, or admit one newcomer | The commands refuse those proposals. The ledger does not |
| A revoked update of 0.1 with `skip_checks` | The test expects the client's refusal, not the ledger's | A modified client still passes, as it does with one changed bit |
| The history checker | It accepts a round that a proposal or an exclusion ends without a manifest | Only with a cause that it checks by its own rule and its own 300 s |
| Promises | They name `min_weight_share`, paused and withheld tasks, and claims | Each describes a designed rule ([1020](1020-contradictions-between-the-documents.md)), and none covers a bug |

The other changes are as strict or stricter. Every other deleted expected failure has a passing test, or a narrower expected failure. The tests of stale receipts now restore a backup, and new cases have the empty disks.

## The list of 880

| Test | State |
| --- | --- |
| The round simulator's progress bound | **Restored** |
| The history checker, for `replay` | **Restored** |
| An aggregator's slices, and a node's cache | **Restored** |
| An optimizer's copy of the weights in a closure or a further object | **Restored**, without the two cases of a resume. A copy in a global variable is not found |
| The expected failure of a replay by an aggregator's member | **Restored** |
| Repair under endless round traffic | Remains: 10% of the rate |
| Three aggregators falsely exclude an update as `unreadable` | Remains, now with an expected failure |
| A node keeps only its hash tables | Remains |
| A Flower client without a PEFT model | Remains, with `allow_unchecked_model` |
| An update from an abandoned model that names the current parent | Remains, now with an expected failure |
| The planted bug `no_restart_rule` | Remains. The generated seeds find `lost_log_counts_as_empty`, which also disables a second guard |

## Timing

The new cluster tests that looked sensitive to load ran 5 to 12 times each, and the new tests with sockets, forks or timers 48 times, in up to 9 concurrent processes on 3 cores. None failed.
The two races above were found by reading. The history with a lying member failed in one of four runs, for a [bug of the client](1072-a-conflict-without-evidence.md).
The new tests that need PyTorch have a seed, and were read but not repeated. Nor were those of the home's sketches.
