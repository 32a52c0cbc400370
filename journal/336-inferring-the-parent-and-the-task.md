# Inferring an update's parent and task

## An abandoned parent

[135](135-updates-after-a-rollback.md) left one case open: the home reads a model, trains, reads the restored model to learn the round
number, and submits. New tests printed `DID NOT RAISE` for tensors in memory and for a copied directory. A third case was unknown: a
refused update passed once the user had read the latest model, as the refusal advises.

Wrong guess in 135: that the client cannot tell this from the documented loop. The loop submits between any two reads, and the mistake
does not.

| Option | Result |
| --- | --- |
| Require `parent` after a rollback | Exact, but the loops of 0.1 would stop for good |
| Always compare distances | Honest training approaches the first abandoned model again, so those loops could be refused in every attempt |
| A model is pending from its read until the next new update. If it is abandoned, distances decide, also for each retry | Chosen |

The price: a loop with round numbers that is restarted across a rollback can be refused once, though honest. The integrations are
exempt, because they load the parent themselves. Still missed: a second adapter from one read of the abandoned model, if it is first
submitted after a read of the restored one and has no older file. That sequence of calls does equal the loop's.

## A forgotten task

With equal tensor shapes, `submit --round 1` saved a private task's update in `default`, whose models more members read. It needs no
equal model 0, only an equal round number.

| Option | Result |
| --- | --- |
| Require `--task` once there are two | Breaks every script of 0.1 |
| Refuse a new task whose model 0 another task has | Covers only `--parent`, and forbids comparing two runs from one start |
| Refuse a parent from another task | Rejected earlier, because one task's model can be another's model 0. But that update names its task, so the rule is now applied when none is named. It is exact |
| Without such a parent, compare distances to the other task's pending model | Chosen too, only for a task with equal shapes and fewer readers, because it reads two models |

If the home has also read the parent in `default`, the other model must be twice as near, so a loop of 0.1 runs beside a task with the
same model. The factor is a choice, not a measurement. Still missed, with `--round` and no task: the home has read both of two equal or
close models, or not the private one. Those are the calls of a script of 0.1.
