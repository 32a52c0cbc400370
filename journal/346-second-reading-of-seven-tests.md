# 346 Second reading of seven changed tests

## Problem

Seven tests had been changed together with the code that they check. Each was compared with its history or with the
rule that it is meant to enforce.

| Test | Judgment | Now |
| --- | --- | --- |
| The round simulator's `_check_window` | Weaker than the scheduler's rule. It allowed a doubled window after any idle instant, and the scheduler only after 0.5 s without a completion. | It requires that pause. |
| The ledger simulator's check for censored records | It covered only `default`, and the workload recorded no acceptor in another task. | Both cover every task, and a planted acceptor shows that the check can fail there. |
| The independent verifier's state | It accepted any count of fields above 6, so it would have ignored a field that it does not know. | 6 or 15 |
| `test_encrypted_keys` | It ignored every notice, for the sake of one. | It ignores `peer_key_changed`. |
| The documented limits: 23 rows instead of 120 | As strict: it checks every row of the page, and the other rows left the page. But numbers in the page's prose had no check. | 11 of those have one. |
| Two assertions of `test_disclosures` | As strict: both are still exact, and the new rule refuses more. | Unchanged |
| The sample of valid proposals | The assertions are the same. The test shows that the generator reaches each change, not how often. | Unchanged |

No stricter check failed on the suite's seeds, so none had hidden a fault there.

Copying the 97 removed limits into the test was rejected. Without a page to compare with, it would only repeat each constant.
