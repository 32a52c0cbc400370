# Plans and the end of a run

## Problem

Learning rate, steps and the last round were private to each script. In a run of four members with unequal data, two scripts exited,
and the other two waited in round 3 until they were killed, with the message `timeout after 300 s while starting`.

## Decisions

**A plan is a sorted list of named scalars.** Free JSON text has no canonical form, and a nested value has no simple bound. A map in the
config would make the config unhashable, and its digest would depend on key order. With a list, a proposal names only the entries that it
changes, so two open proposals do not undo each other, and one function validates the file, the option and the record.

**A round keeps its plan, but the config in force decides the end.** Otherwise nobody could extend a run during its last round. The check
is in the function that ends every round, so a last round without a model, or one that a rollback ends, finishes the task too. The
alternative, to continue until a model exists, never ends if too few scripts remain. A `last_round` below the current round is refused,
because finishing is final.

**One call drives a training loop.** `wait_for_model(n)` names a round, so its callers had to handle a round without a model, a rollback, a
late start, a first eligible round, a pause and the end, and each did so differently. `wait_for_parent` returns the model for the next
round that expects the member's update, or the final model. It asks one validator for its head, not a quorum, before it waits: all members
call it just as the round closes.

**A model's plan and time cost no request on the critical path.** The head that a client fetches with a new model has both, because the state
keeps the time of the task's last close. An older model takes them from the state after its own block, which its header proves. A query would
need f + 1 validators, and a model must stay readable from one.

**Progress is polled, at intervals that double from 0.5 to 10 s.** Following every block would make each of up to 1,000 waiting trainers
verify a head for each update. The text can therefore be 10 s old. The time left is the median of a quorum's answers, as durations: one validator
could make a trainer stop at once, and a Unix time would depend on the trainer's clock.

**asyncio.** A thread cannot be cancelled, so `asyncio.to_thread(client.wait_for_model, n)` outlives its task. A second, asynchronous client
would repeat every signature. `call_async` passes a context variable to the thread, with which the one function that runs all calls cancels its future.
