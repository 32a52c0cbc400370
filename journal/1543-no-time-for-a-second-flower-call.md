# 1543. No time for a second Flower call

Continues [1480](1480-the-second-flower-call-got-the-full-time.md). **Found by** a model that tested that fix. The bug is open.

**Symptom.** A client with one process for each round misses every round after a missed one if two calls do not fit: it ignores `max-seconds` and `steps`, or loads its model in each call.

**Cause.** Each process that starts after a round without its input calls the client twice before it submits.

**Why it stays.** Two changes were considered, and neither was implemented.

- The home could record that the check has passed. A client that prefers its own checkpoint, and writes the first one when it exits, passes in its first process. The next would be certified wrongly, as in [1424](1424-an-unchecked-client-after-a-missed-round.md).
- The home could keep the late update for the comparison. That keeps plaintext beyond its round, and a correct result that is nearer to that update still needs the second call.

A process that continues after the missed round has passed the check, and calls the client once in each later round.

**Test.** The expected failure `test_flower_client_without_time_for_two_calls_returns_after_a_missed_round`.
