# 560. Named parents and tasks

Supersedes [336](336-inferring-the-parent-and-the-task.md) and [424](424-a-correct-update-that-was-refused.md), and the inference of
[135](135-updates-after-a-rollback.md).

## Problem

An adapter does not name its parent or its task. Release 0.2 inferred both from the home's reads, from file times and from distances. A trial with a real model
showed errors in both directions. After a rollback, 4 of 4 members that had trained from the restored model were refused. An adapter of the abandoned model, 500
times nearer to it, was saved. An adapter that was refused with `--parent ./global` was saved once `model get` had overwritten that directory.

424 had called the false refusal a rare draw. It is the typical case: the abandoned step is the mean of the members' changes, so a member that trains again moves
along it. The test load hid that, because its updates were independent noise.

## Options

| Option | Verdict |
| --- | --- |
| Another threshold | None exists. 60% of the way from the restored model and 40% of the way back from the abandoned one are the same bytes |
| Ask for the parent only if the home's reads are ambiguous | The reads are a guess too: a model can come from another home |
| Always require the parent | Breaks every script, also in the tasks that never have a rollback |
| **Require it from the task's first rollback on** | Chosen. A rollback ends the round, so even a stale head in which the round is open has every earlier rollback |

**What the home remembers.** The plan was the first parent named for each fingerprint. The home keeps every one instead: with only the first, a call that names
the current parent and times out would hide a later, true statement. The price is that bytes which were once given a false parent stay refused while that model is
abandoned. My first test of a restored parent failed for this reason. The record is written before the first request, so a timeout keeps it. It is synced only
when the call fails, because after a success the ledger has the parent. A round number names that round's parent, so the attempt files of 0.2 keep their meaning.
A review found a guess in that: a call that was refused for naming no task left its round number in `default`. If a rollback had abandoned that round's parent, the
correct adapter was then refused in its own task too. That refusal now deletes the number. Ignoring the numbers of all other tasks would have been simpler, but the
successor of a finished task has had no rollback, and would then take an adapter of the abandoned model.

**"Ever in several tasks"** was not in the state, because a finished task and a removed participant leave the config.

| Source | Misses | Cost |
| --- | --- | --- |
| The current config | Finished tasks, removed participants | None |
| And a query of the finished tasks | Removed participants | A round trip to f + 1 validators before each command's upload |
| The home's reads | A restored or second home | One directory listing |
| `past_participants` in the config | Tasks of version 2; a task newer than one validator's head | None |

The client uses the last two, and the query only in a consortium that was founded before version 3. One case remains: a member that left a task under version 2,
in a home that never read that task.

A parent of another task could select that task. It is refused instead, with the option to pass, because the client's later calls would still mean `default`.

**The same experiment in a second task stays a `replay`.** With equal inputs, a mean minus a clipped mean is a multiple of the clipped member's change, and one
late member's update is the difference of the two models. So equal seeds do disclose, and the integrations must not wait after that refusal.

## The loop

`_Submission.run` called itself in four places, and `skip_checks` had five branches in the code that must never sign twice. `decide_next_step` is now a pure
function of a head and a small state, with a table of 30 cases. Its one rule is that a single validator's head can start an upload, but never decides a result.
A rotated submit key and new group keys were separate cases, and are now one: the signing context differs. `skip_checks` overrides two steps in its own module.
