# 1480. The second Flower call got the full time

Revises [1424](1424-an-unchecked-client-after-a-missed-round.md).

**Found by** a model that tested that fix.

**Symptom.** A correct unchecked client with one process for each round missed one round, and then every later one.

**Cause.** The call that checks the client had the first call's `max-seconds` and `steps`, so the update was late.

**Fix.** The second call gets the time that remains, and the steps that fit it. The check measures how much of a random offset the result keeps, which needs no equal training.

**Test.** `test_second_call_gets_only_the_remaining_time`.

**Cost.** One more read of the round's time. A client that ignores `max-seconds` and `steps` still needs the time for two calls in that round.
