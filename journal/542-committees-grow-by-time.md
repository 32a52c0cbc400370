# 542. Committees grow by time, and an aggregator watches its own workers

This replaces the idle reports of [231](231-limits-on-reads-and-absences.md), and revises [175](175-committees.md).

## Problem

A committee grew only if its working members reported an idle one. With two full disks in a committee, one liar showed the two working members an agreement and signed nothing.
Nobody reported anything, and the round halted.

## Decision

Aggregators and validators each time a closed round. After 30 s plus three times the median machine's transfer time, an aggregator collects a quorum's votes for an `overdue`
record, and every committee grows: from 5 to 8, 14, 26 and 40. The first step adds a threshold, so it suffices even if nobody in the committee works. The record names no member.
175 feared more triples that could forge a model, but the tolerance is two liars in total.

| Rejected | Reason |
| --- | --- |
| The close record's time instead of timers | After an outage of the consortium, all steps would be due at once |
| The whole ring in one step | A round that is only slow would have 40 readers for each slice |
| The usual stall timeout for added machines | They would read every partition after 7 s. They now wait a further overdue period, and first read only what lacks an agreement. |
| Deleting the probes as well | In the simulator, with a whole committee of 16 aggregators down, a round took 5.2 s with probes and 34.7 s without. Every round pays that while they stay down. Validators check a probe themselves, and progress no longer depends on it. |

With three idle aggregators, the same round took 33.4 s. An outage of the store also grows the committees, since every partition then lacks results, and the added machines retry their reads too.

## Hung workers

A stopped worker left its aggregator ready, and the queue of cancelled calls kept a model's slices for each round. A cancelled call now leaves the queue: in the second half of 44
rounds, the process grew by 0.3 models instead of about one in each round.

Elapsed time would mistake a starved worker for a hung one, and a heartbeat thread would survive a deadlock of the main thread. So the parent samples `/proc`, and counts the time
in which the current call has used the CPU or been blocked, but not that in which it was runnable. After 45 s the aggregator is `recovering`, which the probes and `doctor` see, and which
ends with the next result. It exits only after 300 s, because its slices may be the last copy of a decided input.

## The simulator

`--coalitions` adds outages of the store, withheld inputs, idle aggregators, and lies about proofs, holders and overdue rounds. Seven new planted bugs are caught.

| Setting | Seeds | With an `overdue` record | With reads from peers | With substitute holders |
| --- | --- | --- | --- | --- |
| `five-small` | 1,000 | 0 | 179 | 629 |
| `five-small --coalitions` | 611 | 0 | 337 | 473 |
| `members-small` | 1,000 | 45 | 179 | 654 |
| `members-small --coalitions` | 600 | 255 | 365 | 457 |

One seed failed, 122 of the second row: the simulator looked up the [longer bound](540-timeout-for-exclusions.md) under the next round's number after a rollback. It passes with that corrected.
The small settings exist because a seed of `members` with an outage took up to 158 s of CPU time. No 60 MB seed was run.
