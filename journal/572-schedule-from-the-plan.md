# A schedule and a length that follow the plan

Revises [261](261-following-a-plan.md).

## Problem

The callback set the Trainer's length once, with one spare round. With 2 rounds of 10 steps, the last step had 41% of the peak rate instead
of 6%. After a proposal raised `last_round`, scripts returned early, and members' rates were 4.3e-4 and 1.6e-4 in one round.

## Length

261 rejected a very high `max_steps`, because the Trainer derives the schedule, the progress bar and fractional intervals from it. That was wrong:
all three can be set again in `on_train_begin`, and only the loop's bound cannot. The loop is now unbounded, and each round sets the three from the plan.

The cost: a scheduler that something else builds from the unbounded length would silently never decay. The callback compares the scheduler's function
with the one that `get_scheduler` gives for the arguments, and refuses a different one unless the script passed it to the constructor.

## Position after a rollback

For a rollback to model 9 that ends round 18 of 24, with a linear decay, computed and not trained:

| Option | Rate in round 19 | Rate at the end | With `last_round` raised by 9 |
| --- | --- | --- | --- |
| By round number (0.2) | 25% | 0 | 45% in round 19 |
| Rewind the position only | 62% | 37% | 73%, and 27% at the end |
| Omit abandoned rounds from the position and the length (chosen) | 40% | 0 | 62%: the original schedule |

## A repeated update

The same script in a second task gives the same bytes, which the ledger must refuse: two models with shared inputs disclose the others. Every member
then waited for a round that needed it. Raising would stop a correct run. Training again from the parent can repeat the bytes, or stay within the
near-copy radius. So the member trains on from the refused update, at most 8 times. That round has twice the steps, which the log says.
