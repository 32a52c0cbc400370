# 1380. A second reading of the tests after 1070

Revises [1070](1070-second-reading-after-the-last-fixes.md).

A model that wrote none of the changes read every hunk of `tests/`, `docs/limits.md` and `docs/promises.md` from 9014770 to e34c3d8, and the eight repairs in the first table of 1070.
Those eight are as strict or stricter. Its own repairs, below and in [1381](1381-request-counts-that-followed-time.md), have had no second reader.

## Repaired

| Test | Was | Now |
| --- | --- | --- |
| `test_rate_follows_the_declared_link` | 40 s instead of 80, because repair's credit ends there. So 16 steps ± 1 instead of 40 ± 1, with the product's share | Its own numbers, and a second link with 40 ± 1 |
| The repairers' election | It took 45 s and 2 hours from the product | Its own constants |
| A member's own exit | The normal test had 5 members, and the expected failure 4 | Both |
| An erasure of an upload in the open round | A late hedged upload of another member could count as an erased file, and the wait would never end. Found by reading | It selects files by their shard root |
| Holders that restart before the commit | It assumed one file of round 1 on a node, which hedges need not leave. Found by reading | It selects shard 0 |

## Looser for a reason

| Test | Change | Verdict |
| --- | --- | --- |
| A revocation while members are down | The vote comes after three deadlines instead of one | It is the cost of [1243](1243-revoked-updates-and-idle-rounds.md), and now exact to 1 ms on both sides. Promise 5 sets no time, and 0.2 had no such test |
| The ledger's growth | 65 and 32 MB; now 68 and 33 | [1200](1200-every-start-voids-receipts.md) needs it: the measured growth went from 64.3 and 29.9 MB to 67.1 and 32.2. 0.2 had 77 and 33 |
| Disk for repaired shards | 3.08 and 0 GB, as in 0.2; now 4.81 and 1.73 | The cost of keeping an only copy ([1201](1201-parity-before-a-deletion.md)) |
| The election's holder | It commits relocations too, unless a test says otherwise | "No takeover within a term" now holds only for a busy holder, which is the fix. A new test has the idle one |
| Repair's share in a burst | 8% of the rate instead of 10% | Under endless traffic, the test is again that of 0.2: 25 to 30% |
| An unchecked Flower client | 4 calls in 3 rounds instead of 3 | The fourth is the probe, and the count is exact |
| Roles and disclosures | They add approvals, or sign compared requests | New rules require both, and have their own tests |
| Declarations by validators | Three tests no longer expect them to leave the slots of a spare member | That rule left a lost region unrepaired ([1400](1400-a-lost-region-stayed-unrepaired.md)). New tests assert that such nodes return without a wait, and a node's own declaration keeps the rule |
| Erased uploads without a sender | In a closed round, an uncertified upload of the same member without a fingerprint is now deleted too | The trash has the same rule, and a new test lists the files that must stay |

## As strict

- `CraftedUpdate` checks receipts against the latest config, as the client does. The faults that it crafts are the same.
- The tests of the sender's check keep their receipts valid with `keeps_receipts`, so they still reach that check. The restored backup has a new case.
- The scrub's fixture counts only the files that remain, so it guarantees the 6 that it was meant to.
- `no_restart_rule` has lost its focused scenario, so the generated seeds must find it.
- Seven expected failures are deleted, and each has a passing test: a member's own exit, a lost write, a retired node, a repairer that works on other blobs, a restoration's pace,
  restored receipts, and an only copy.
- Six are narrowed, each beside a passing test of its former case: the access log, the close, erased uploads, a blocked repair, new readers, and near copies.

## The simulator

Its checker now counts starts, moves and updates on a shared parent itself, in every run. `test_ledger_limits.py` exceeds small limits of starts and moves, and submits to two tasks with one parent,
during the faults of 12 seeds each. Seven disabled rules are caught: a limit that never binds fails the checker, and one that never yields fails the check of progress.
