# 890. Checks after the fixes of entries 695 to 885

Each ran once, on one machine with 32 cores that other tests were loading.

| Check | Commit | Result |
| --- | --- | --- |
| `python -m tests.history run --members 13 --lying-members 2 --seconds 240 --seed 70109` | 375c56b | Passed |
| The same with `--members 7 --lying-members 1 --members-aggregate --second-task --audit-watch --erasure --power-loss --seed 70110` | 78bfa42 | Passed for both tasks |
| `make demo`, with 40 members and 60 MB | 7bcf313 | Passed in 92 s |

No history run had 40 members or 60 MB updates. Seeds 41002 and 43003 need about 110 GB of disk, and 72 GB were free. No benchmark has timed the fixes.

## An order that failed

`test_watch_covers_every_task_and_resumes_without_a_gap` failed in two full runs. Another test of its module left a round that stays `incomplete` on their shared
cluster, so `audit watch --once` exited with 4. That test now has its own cluster. The status says that a retry may succeed, which is not true of such a round.

Two concurrent CI runs of b53b3bb each failed one test: [891](891-a-reader-after-a-socket-error.md) and [892](892-a-timeout-of-0-that-was-not-deferred.md).
