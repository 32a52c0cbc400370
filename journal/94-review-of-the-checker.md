# A review of the history checker

## Problem

The checker had been changed after a failure, and the final runs depend on it. So it was read once more, independently
of the code and of that change, with one question: which wrong behavior would pass?

## The change to the timeout check (37c8f59)

A run reported 30 calls that outlasted their timeout by a minute, and the check then moved from the wall clock to the
monotonic clock. **It is as strict as before.**

| Aspect | Finding |
| --- | --- |
| Limit | Unchanged: the call's timeout plus 30 s |
| Calls covered | More. Reads of a restarted validator's log were exempt, because their recorded start is the restart. They are now timed from the call. |
| Time no longer counted | A suspension of the whole machine, a step of the wall clock, and the write of the call's first history line. A client's timeout sees none of these. A paused process or a starved one still counts. |
| Can it fail? | Yes: the commit adds the corruption `hang_past_timeout`. |
| Weakness | `duration` defaulted to 0, so an older history passed without being checked. It now has no numeric default, and such a history raises an error. |

The failing history had no monotonic times, so the change was never applied to it. That the machine was suspended rests
on the evidence in journal 71. The runs of journal 95 are the real test.

## The change to `ControlledRound.close` (9c9aa2f)

This test function signs a close record with every validator's key and submits it as a client. It now accepts a refusal.
**It is as strict as before:** it does so only if the round's committed close, read with its proof, equals the submitted
record. A close that the validators made themselves, or none, still raises.

Could the refusal hide a product bug, in which a user's hedged request commits and is reported as refused? A close has
no duplicate rule, but no product code submits one as a client. Updates, revocations, models, exclusions, proposals,
approvals, withdrawals, edits, node states and relocations were read for this: a repeated one gets the committed record.

## Gaps, closed in 142e3bc

| Wrong behavior that passed | Now |
| --- | --- |
| A call that never ends, if its client is killed later. A call without an end was skipped, and a power loss of all machines kills every client. | It counts as lasting until its process began its last call. Corruption: `hang_until_killed`. |
| A correct update excluded as `corrupt_payload` or `spec_mismatch`. Only the two reasons that depend on values were compared. | The load sends no malformed payload, so either fails `models`. Corruption: `exclude_well_formed_payload`. |
| On separate machines, no progress or no repair. Nothing recorded their events there, and the report still said "passed". | `await-recovery` records both, with the same limits. Without such events, the report says "not exercised". |

So in journal 72, "all checks passed" says nothing about `progress` and `repair`.

## A second reading of 142e3bc and a81b5d4

By a reader who wrote neither. **No check became weaker, so nothing had to be restored.**

| Change | Finding |
| --- | --- |
| Calls without an end | Stricter. An ended call has the same limit and the same error test. An unended one was skipped, and now has a lower bound. One that is its process's last call still passes. |
| Exclusion reasons | Stricter: one more violation, and the old comparison is unchanged |
| The waits moved to `recovery.py` | Equal: the same 240 s, homes, poll intervals and callbacks. An error from `storage status` still ends as a failed event. |
| "not exercised" | Only the report's word. The exit status is 0 for it, as before, so read the report. On separate machines, `await-recovery` does not require every process to be ready, as the local run does. |
| A loss of nodes in every second phase | No check changed, and the pytest scenario keeps its workload. In a long run, such a phase spends the storage damage budget, so it wipes, rolls back or corrupts no storage disk. The other phases still do, and so do all once the spare nodes are used up. |

Two consequences of the last: a seed from before a81b5d4 needs `--loss-phase-interval 0` for the same draws, and a run with the
default durations has one phase, so no forced loss.

## Promises that no check holds

`docs/promises.md` lists the nine promises, and now those of the other pages, each with its tests. These have none:

- **An exclusion as `unreadable` is always accepted** by the history checker. It does not know whether more than 4 holders
  were down, so aggregators that gave up too early would pass. Scripted tests cover the rule, and the report counts them.
- **Promise 7, "rounds stay on time"**, and every other duration: benchmarks measure them, and no check fails on them.
- **Promise 9 for storage nodes and aggregators.** `freshness` reads a restarted validator's own log. For the other two
  roles it sees only that clients got no wrong answer; `test_node_is_recovering_until_a_quorum_answers` is scripted.
- **Lying parties, governance and 60 MB updates** are not in the long runs. The first two have scripted tests and the
  simulator. With 33 KB a blob has one stripe, so no random fault interrupts a transfer of many stripes.
- **Order of `fsync` and rename under power loss**: a unit test checks the calls; the machines' disks cannot (journal 72).
- **An upgrade between two releases**, of which there is one, and **the systemd units**, which no test starts.
- **`FEDVAULT_ALL_AGGREGATORS_ACTIVE=1`** is in no test. One history run with it passed (journal 95).
