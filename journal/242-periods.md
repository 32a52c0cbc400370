# 242 A clock that no task can stop

## Problem

Budgets refilled, and proposals expired, with the round number. With tasks, `default` can be paused or finished. A member that had
used its governance budget could then never approve again, not even the proposal that resumes the task.

| Option | Result |
| --- | --- |
| The sum of all tasks' rounds | Stops when all are paused. Three members with a task of one-second rounds would expire the others' proposals and refill their own budgets. |
| The median clock of close votes | Needs a close, and clocks would decide what is valid. |
| Only ticks, every 10 minutes | An extra block beside every round, and `--expire-after` would no longer count rounds as in 0.1. |
| **A period ends with a round of `default`, or with a tick after 20 minutes without one** | Chosen. |

A tick is a quorum's vote, cast on monotonic timers like a close, so f validators can neither hasten nor stop it. While `default`
runs at its default deadline no tick occurs, and a period is a round. Other tasks never affect the clock. `default` can still make
it faster than one period in 20 minutes, as in 0.1, but never slower.

The rule of one validator key change in a round compared the round's config, and so also waited for `default`. It is now a budget.
