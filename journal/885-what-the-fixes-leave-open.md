# 885. What the fixes leave open

A model compared the README's known issues with the limits that the entries from 695 on admit. It attempted no fix. These got an expected failure in
`tests/known_issues`, unless another directory is named:

| Limit | Entry | File |
| --- | --- | --- |
| A decided round waits after every aggregator is replaced, or once its replaced code does not fit | [731](731-replacing-every-aggregator.md), [728](728-rounds-with-a-replaced-code.md) | `test_decided_rounds.py` |
| A shard cannot move after 32 departures; a flipped format version stops a node | [749](749-unrepairable-blobs.md), [742](742-checksum-of-the-node-database.md) | `test_store_limits.py` |
| An aggregator's member cannot replay; a repair's read can lack its log line | [822](822-false-statements-of-audit-commands.md), [750](750-reads-without-a-log-line.md) | `test_audits.py` |
| A member whose reserved update is revoked misses the round | [762](762-reservation-after-the-upload.md) | `test_submissions.py` |
| Concurrent submissions to two tasks both pass the near-copy check | [800](800-update-in-another-dtype.md) | `test_submissions.py` |
| A small merge into a 16-bit PiSSA base passes the check | [877](877-second-try-of-the-connector-fixes.md) | `tests/integrations/test_known_issues.py` |

A further one reproduced the duplicate dismissal of [876](876-open-erasures-and-approvals.md), which was then fixed.

The README's rows that name no test have none yet. Most are a chosen trade-off, or depend on a race.

The expected failure for near copies in a second task ([787](787-open-issues-and-their-tests.md)) passes since [800](800-update-in-another-dtype.md), and is deleted.
