# 1685. Many tasks on one parent stall in round 1

**Open.** It is what remains of [1401](1401-many-tasks-with-one-parent.md).

**Found by** a model that reran the scripts that had passed on release 0.2.

**Symptom.** One process has 60 clients: 4 members in 15 tasks with the same model 0. They submit with a timeout of 30 s, and retry. In two runs on
overloaded cores, 7 and 11 tasks had no model after more than 5 minutes. The histories had no violation. On those cores, one round in each task took 9.9 s
with release 0.2, and 20.8 s with another model 0 in each task. On three less busy cores, the current code took 81 s, and the script passed.

**Measured.** One instrumented run had the same 60 clients, with one submission each and no later rounds. The last ended after 28 s, and none timed out. Seconds are
summed over the submissions, which took about 1,230 s in all. The last three rows overlap with the others.

| Step | Calls | Seconds |
| --- | --- | --- |
| Waiting for the home's lock, to register the upload or to reserve | 120 | 218 |
| Holding it, to register the upload | 60 | 10 |
| Holding it, to compare and reserve (`reserve_without_near_copy`) | 60 | 65 |
| Comparing with registered uploads, without the lock (`check_pending_updates`) | 56 | 321 |
| Certifying, with 207 comparisons after a refusal by the ledger | 60 | 300 |
| Reading another task's update | 616 | 170 |
| Reading the parent, once for each of those updates | 616 | 222 |
| Ledger queries and read barriers | 3,440 | 451 |

**Cause.** A member reads each of its updates once for each other task, and the parent each time. Each of its certificates also makes the ledger refuse its
other pending requests, which then query all tasks again. The lock serializes a part of that: each home held it for about 19 of the 28 s.

**Inferred, not measured.** Tasks that pass round 1 have different parents, so their fast rounds take the process's CPU from the others, whose attempts then
exceed the timeout. The lock is polled, so a retry has no priority. One process for each task and idle cores were not tried.

**Attempt.** Reading the parent once for each `_Comparison` is exact. In one pair of simultaneous runs, it took the first round from 81 s to 56 s. That leaves
the quadratic work, and it keeps a model in memory during the other reads, so it was not kept.

The comparison cannot simply leave the lock: two near copies could then both pass it and reserve their rounds, and the one that the ledger refuses would
miss its round. Comparing the home's sketches instead of the updates would avoid the reads, but a sketch only estimates the distance. Neither was tried.

**Test.** `test_submission_reads_no_update_of_another_task_under_the_homes_lock` is expected to fail. It counts the update reads under the lock, so it
shows the serialization, and not the whole cost.
