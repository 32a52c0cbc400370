# 2300. Masks are the default, also in the tests

## Problem

Masked rounds worked, but a consortium had to ask for them, and most cluster tests ran plaintext rounds.

## The default

A new consortium or task is masked, and settings that cannot be masked are refused unless they say `plaintext`. A new task
of a plaintext consortium is no exception. Falling back to plaintext by itself was rejected: a small test model or a
missing inspector would then silently give every aggregator the updates.

| What a user of 0.3 meets | Result |
| --- | --- |
| No inspector, `mean`, `trimmed_mean`, `min_updates` under 3, under 2,240 values, over 100 trainers | A refusal that names the setting, and `--privacy plaintext`, which `found draft` now takes too |
| `roles = ["trainer", "storage"]` | It was refused, because `aggregators = "members"` needs every trainer that runs a server. The default is now a list of the others. |
| Weights of 7815, 2000, 900 and 300 | Refused with `min_updates = 3`, which plaintext accepts. The message names 4. |
| A task of 3 participants, of which one is to be suspended | Refused, unless the proposal adds a participant or finishes the task. A plaintext task pauses instead. |

## The tests

The harness was switched to masks, and 728 cluster tests ran, of which 222 failed. None showed a wrong model or a lost update.

| Cause | Change |
| --- | --- |
| The test compared an update's tensors or fingerprint | It hashes the bytes that it read against the certified statement, and compares that statement's adapter. |
| The check of a model had the plaintext rule | `ControlledRound` checks a masked model against the float64 mean. Only a sender that the test has scaled may be clipped or excluded. |
| It needed 3 aggregators of which 2 agree | It names them. |
| It forges plaintext statements, submits NaN, sets another rule, or has the files of an old release | The `plaintext` marker, with the reason |
| Masks change the behavior | Both cases run. A recovery ends the open round. A member that loses its decryption key misses the open round. An erasure reaches an upload under other masks when that round ends. |

The last two were missing from the manual. The aggregators' fault tests run with both privacies, because the arithmetic differs.
The integrations' tests compare certified and trained tensors bit for bit, so they stay in plaintext, beside `test_masked_tasks.py`.

## The standbys' read ratio

`test_fault_costs.py` passed only with the holders of release 0.3 ([2210](2210-second-reading-of-the-tests.md)). A plaintext standby reads
whenever its link is idle, and a link is idle while its active reads wait for a holder with more shards than the others. So
the ratio measured the luck of one random placement. The simulator now calls the clients' `rank_upload_nodes`, which spreads a round's shards evenly.

| Read ratio of 12 x 60 MB | 5 aggregators | All members |
| --- | --- | --- |
| Independent placements, 4 consortium ids | 1.039 to 1.084 | 1.44 to 1.63 |
| The clients' placement, 5 consortium ids | 1.000 to 1.006 | 1.035 to 1.049 |
| Limit | 1.05 | 1.2, which was 1.5 |

The test now takes three consortium ids. Without any standby reads, the model was at most 0.24 s earlier.
