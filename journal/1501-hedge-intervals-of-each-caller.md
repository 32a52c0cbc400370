# 1501. No test bounded the hedge interval that a caller passes

Revises [1381](1381-request-counts-that-followed-time.md) and [1450](1450-second-reading-after-1380.md).

**Found by** the model that read the tests in 1450.

**Symptom.** A caller could hedge its requests to the validators at any rate, and no test failed.

**Cause.** `test_round_costs.py` replaces every interval with a long one, and `test_timed_requests.py` checked only `wait_for_head`.

**Fix.** Only tests change. Neither check reads a real clock.

- `test_timed_requests.py` counts the requests of every function that calls `ask_any` or `_fetch`, to silent validators in virtual time. It also
  covers the two longer intervals: the idle follower's, and that of the wait for a blob's absence.
- `test_round_costs.py` records each interval that a member, storage node or aggregator passes in a round, and requires at least 0.75 s.
  That covers the callers of `wait_for_head` and `fetch_batch` in a round.

**Mutations.** Each of 19 call sites in turn passed two thirds of its interval, and `test_timed_requests.py` failed each time.
`test_round_costs.py` failed with 0.5 s in a `wait_for_head` of the aggregator, and likewise of the member.

**Limits.** A caller of `wait_for_head` or `fetch_batch` that no round runs, such as the monitor, could still pass a shorter interval. None passes any.
