# Following a plan, and submitting before the deadline

## Problem

With one script at four sites with unequal data, two sites exited and two blocked for ever. A member that needed longer than the deadline was in 0 of
8 models. In a simulation, its domain's loss was 3.92 when its work was discarded, 3.61 with half of its steps, and 3.49 with all.

## The Trainer's length

The Trainer keeps its loop's bounds in local variables before `on_train_begin`, so a callback can shorten a run but not extend it.

| Option | Outcome |
| --- | --- |
| Stop when the script's own length ends, and warn | The original fault: the others block |
| A function that takes the Trainer, in place of a callback | A second interface, and scripts of 0.1 would not gain the plan |
| Set `max_steps` very high | The Trainer derives the schedule, the progress bar and fractional intervals from it |
| Set the length in `on_init_end` (chosen) | Works with `callbacks=[...]`. `add_callback` omits that event, so a run that is too short is refused before its first step |

The length has one spare round. Without it, `steps = 1` with a warmup has a first step at learning rate 0, the round continues, and every member
lacks the last round. The schedule's position follows the round number, or a slow member would keep a higher rate than the others.

Competitors decide the plan, so it sets only eight arguments. `setattr` for any name would let it set `push_to_hub` or `output_dir`. For the same reason a member
names each metric that it publishes: the Trainer's results include its speed.

## The deadline

After each step, rank 0 compares the validators' time left with 1.5 times the last step, plus a reserve for the submission. It asks once a minute, and more often only
near the end. A Flower client cannot be interrupted, so it gets the time in its config, and fewer steps after a slow round.

`examples/tasks/run.py` ran with its defaults on 6 shared cores: two tasks, 4 rounds of 60 s and 10 steps, 3 of 4 updates required, and 8 s added to one member's steps.

| Version | The slow member was in | Cause |
| --- | --- | --- |
| It trains on while hardly any member has submitted, so that a late common start gives no near-empty round | 7 of 8 models | Loading used most of round 1. The others submitted just before the deadline, during one of its steps |
| It waits in that case, until the deadline restarts or the others submit | 8 of 8, with 4 to 6 steps | The wait never occurred. The ledger now [moves the deadline](250-idle-rounds.md) by the idle time, which makes it needless |
| It relies on the time left alone (chosen) | 8 of 8, with 1 to 6 steps | The single step followed an evaluation, which counted as part of that step |
| The same, without the evaluation in the step's duration | 8 of 8, with 3 to 7 steps | |

Each row is one run, and every script exited by itself in each. In the last, the members' mean held-out loss fell from 4.244 to 4.095 for distilgpt2, and from 3.661 to 3.505 for SmolLM2-135M.

A step that is longer than `deadline_seconds` can still miss a round.
