# 695. A conflict after a task has finished

**Found by** the lifecycle run of the history checker, which failed once in CI with 25 violations of `ancestry`.

## How it showed

The checker said that members had read a finished task's final model as clean after the rollback that withdrew it. They had not: the reads preceded the
rollback. The only `invalid_input` that a submission may get is the demand for a parent after a rollback, so the checker took one such error as proof that the
rollback had already committed. The error was the product's fault.

## Cause

A finished task's row drops its round keys. With `skip_checks`, a second update for a round that has one is encrypted and signed, so that it becomes evidence. The
client took the key from the head, found none, and raised `public_key= is not a usable X25519 key`. No evidence was recorded, and the caller got no `conflict`.

The run draws its late conflicts from the seed, the member and the round. One member has one in round 26, so the test failed only when the task finished in a round
like that one.

## Fix

The client encrypts with the config of the update's own round. A checked submission signs only for an open round, so it never used such a head.

The checker's report now begins with the seed and the first violation of every check. CI had cut off the line that named the error.

**Test:** `test_conflict_in_a_round_of_a_finished_task_becomes_evidence`, which failed with that message.
