# 1082. One home still saved near copies in two tasks

**Found by** a model that tested the fix of journal 964.

**How it showed.** Both copies were saved if the first was reserved and unreadable (after release 0.2, or with lost shards) and then retried,
or if the second task was created during the first upload.

**Cause.** A reservation disabled the check, and the check after the upload listed the tasks at a head from before it.

**Fix.** A retry is checked like a first attempt, and points the reservation to its own upload. After the home's reservation, the client reads
a barrier, and checks each task that it has not seen yet. A refusal then deletes the new reservation, which no validator has yet.

**Tests.** Four cases of `tests/cluster/test_updates_across_tasks.py`.

**Cost.** Each submission waits for a barrier before the validators' reservation. One with `round_number` or `max_round` read that barrier
concurrently before. If a process dies between its reservation and that refusal, and the other copy has no certificate yet, both are refused.
