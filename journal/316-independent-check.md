# 316. The independent check before the release

## Problem

No history run had kept 60 MB updates under faults for more than 45 s, and none had large updates since [230](230-pacing-by-bytes.md). A model that had not
written the product made these runs, on 4 to 10 cores of a shared machine each. It also wrote the fixes below, which had no second reader.

## History runs

All have `--deadline-seconds 4 --phase-seconds 180 --second-task`, and 180 s of faults, or 240 s with 13 members.

| Commit | Seed | Members, lying | MB | Options | Result |
| --- | --- | --- | --- | --- | --- |
| db7e56c | 9100 | 13, 2 | 8 | | `losses` failed: [315](315-concurrent-restorations.md) |
| db7e56c | 9101 | 13, 2 | 8 | Members aggregate | No verdict: both phases recovered, but the final reads exceeded my limit of 28 GB. The logs show no honest node declared lost before the last kills |
| db7e56c | 31501 | 7, 1 | 0.6 | Erasure | Passed |
| db7e56c | 31502 | 7, 1 | 60 | | No verdict: 47 GB after 150 s of faults |
| db7e56c | 31504 | 10, 2 | 60 | Members aggregate | No verdict: ended at 35 GB, in the second of nine changes |
| db7e56c with 315's fix | 31502 | 7, 1 | 60 | Bursts | Passed |
| fdc4406 | 9100 | 13, 2 | 8 | | Passed. A seed does not fix the timing, so this is no proof of the fix |
| fdc4406 | 31505 | 40, 4 | 0.03 | Audit watch | Ended: the checker's proxies ran out of file descriptors. A change failed, and honest nodes were declared lost |
| Final | 31511 | 7, 1 | 60 | Bursts, members aggregate | Passed |
| Final | 31512 | 7, 1 | 60 | Bursts | Passed |
| Final | 31513 | 7, 1 | 0.6 | Erasure, audit watch | Passed |
| Final | 31514 | 40, 4 | 0.03 | Bursts, audit watch | `repair` failed: in the last phase, the checker's `count_degraded_blobs` got `timeout after 240 s while reading the ledger`. The first phase's wait took 9.6 s. The 16 other exercised checks passed. It had 8 cores, at a load near 100 |

"Final" is 3ad7966 with more proxies, of which the busiest had about 5,000 descriptors instead of 20,000. It lacks the fix of the read limit below.
Seeds 9101, 31505, 31513 and 31514 ran in a file system in memory, where `fsync` costs nothing. The 60 MB runs with bursts kept only their histories there.

I expected fewer cores to bound the disk use. They only stretched the run, because the cycle of changes needs about 15 rounds at any speed. `run` now takes
`--burst-interval`, here 25 s, or 30 s with 40 members. That is a lighter load, in which repair is unpaced between rounds, and it still needed about 45 GB.

This entry first gave seed 31514 no verdict, because it was written before that run ended. [365](365-history-runs-under-continuous-load.md) has the cause, and
the runs without bursts.

## Simulators and the message generator

| Check | db7e56c | Final |
| --- | --- | --- |
| Ledger | 315000:315300 with 4 validators passed | 316000:317000 with 4, and 317000:317200 with 7, passed |
| Rounds: `five`, `machines`, `members` | 315000:315100 passed | 316000:316100 passed |
| The three `-60mb` settings | 315000:315004 passed | Of 316000:316004, one seed failed in each |
| Generator | Seed 31503, 4 cycles, passed | Seed 31515, 3 cycles, members aggregate, passed |

The three failures were like `member-01-aggregator-0 reads 203376942 bytes at once`. I first suspected the stalled reads of
[212](212-independent-check-with-large-updates.md), but one failure came at 3.4 s, before any read counts as stalled. When a member certified another update than it had
announced, the new reads inherited the old ones' running state, and so skipped the limit. `test_update_that_replaces_an_announcement_waits_for_the_read_limit`
failed before the fix. After it, all 12 seeds pass, as do 317000:317100 of the three small settings.

## What the checker does not cover

Each of the nine promises has a check, but these parts have none in a run on one machine:

| Promise | Part |
| --- | --- |
| 1 | Power loss: a killed process keeps its unsynced writes |
| 5 | A full store |
| 6 | Forged updates, which the generator sends. The load only replays and conflicts |
| 7 | Rounds on time during a repair. With lying members, a run destroys fewer than 8 nodes |
| Exclusions | Whether an update that was excluded as `unreadable` really was |
