# 2670. A second reading of the changed tests

## Problem

From commit 1740f2c4 to b183dbce, authors had changed about 100 existing test files, and many new tests had never been seen to fail. A reader who wrote none of the changes
read each one, and then removed single rules from the source to see whether a test fails.

## Changed and deleted tests

| Change | Verdict |
| --- | --- |
| The model check of `bench` and `demo` allows for the dither | **Too loose, fixed.** The tolerance grew with an update's norm, so a `bfloat16` model of 2 million values with one negated input passed. It is now half a unit of each input's value. The declared norm gets that noise's norm as its slack, which it had lacked. No `float32` check was affected. |
| The history checker and the harness computed adapter tags with the product's function | **Fixed.** A tag under a public key passed `test_adapter_tags.py`. They now derive it from the specification. |
| The 16-bit masked round compares the model with the opened inputs | **Sharpened.** Each value's noise was bounded exactly, but noise under a public key passed. The test now derives the key. |
| The integrations' inputs may differ by half of their change | **Too loose, fixed.** Only a single step of Adam gets that now, and the noise must be unbiased, because a halved update was within the bound. |
| A Flower test moved to plaintext | **Restored.** It runs under both privacies. |
| A statistics buffer grew from 64 to 768 values | **Restored.** The refusal that required it became a warning ([2628](2628-ordinary-training-comes-first.md)). |
| The command line's whole models allow for the dither | Holds: half a unit of each 16-bit input, only with masks. |
| `test_plaintext_adapter_never_enters_a_masked_sum` moved from the ledger to the client | Holds. The ledger could never verify the field. Each direction fails without its query. |
| Recovery tests accepted an ordinary restart | Their author reverted that ([2627](2627-every-validator-reports-a-recovery.md)). |
| `skip_checks` in `test_audit_watch.py` | Holds. A client now refuses that parent, and `test_chosen_parents.py` fails without the refusal. |
| The first standby's work has one more permitted outcome | Holds. It is less work, one of four seeds must still give the old counts, and a burst is exact for all four. |
| The counts of `test_masked_standbys.py`, and the windows of `test_shard_reader.py` | Hold. They follow new speed rules, and still pin both sides of each limit. |
| Masked bounds in `test_round_costs.py` | New cases. The plaintext bounds are unchanged, and planted waste exceeds both. |
| `test_start_follows_governance` | Holds: still an equality, for the new rule that a lost node starts. |
| `expensive_member.py` loses fewer shards | Holds. The ledger refuses more, and the test still needs every budget spent and the costs within 20% of the documented ones. |
| The history checker's bound for an absent trainer, and the independent masks | Hold. Both follow the specification and import nothing of the product. |
| Six deleted known issues | Hold. Each is now an ordinary test. That of SGD after a rollback covers only the integrations, as the manual says. |
| `test_large_shards.py` and `test_readers.py` | Stricter. One ignored a refused scrub, and the other never had the stalled round of its name, which the ledger would end. |
| The test of a restored parent counted the trash | Stricter: it waits for each holder's own file. |
| All others | New cases, new signatures, or the same assertions under both privacies. |

## Rules removed from the source

| Part | Removed | A test failed | No test failed, and one does now |
| --- | --- | --- | --- |
| Inspector's queue and workers | 8 | 7 | A late result counts only for its own challenge |
| Standbys and resignations | 9 | 4 | A resignation ends. It has no effect in plaintext, and passes no standby of an overdue round. Two liars' counts make no machine lag. |
| Forwarded and large uploads | 8 | 6 | A read of an open upload is authorized first. False reports cause few openings, which the test had never reached. |
| Archive | 16 | 7 | The read-back covers every window. The parent stays on the disk. An upload without a reply is recorded, and the collector skips a running one. Every version is deleted, and the listing confirms it. A timeout or an outage is no damage. A paused claim of an outage renews nothing, and postpones no other node's move. |
| Tags, dither and the parent's check | 5 | 3 | The keys of the tag and of the dither are secret. |
| Ledger database | 3 | 3 | |

Each removal ran against the tests nearest to its rule, not the whole suite. The product was right in every case. One removal still fails no unit test of the aggregator:
conflicting measurements count as attestations for the second standby. That delays a takeover by at most one timeout, which a test does check.

## Skips, expected failures, sleeps and time limits

None hides a failure, and no test retries.

- The archive's tests skip without `minio`, but fail in CI. `test_units.py` has lost a skip.
- Each new expected failure has its row in `docs/known-issues.md`.
- One test waits for half of an inspector's request timeout, because that timeout would otherwise satisfy it.
- `test_large_submissions.py` takes a second without new bytes for a stalled upload. A slow machine could only make it refuse earlier. It failed for both removed rules at a load of 100 on 32 cores.
- Three tests of outages measure their duration by counting requests or log lines, so a slow machine only lengthens it.
- The other sleeps are in virtual time, poll a condition, or let a timer of 0 s run.
