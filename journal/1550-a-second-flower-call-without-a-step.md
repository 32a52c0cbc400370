# 1550. A second Flower call without a step

Revises [1480](1480-the-second-flower-call-got-the-full-time.md). **Found by** a model that tested that fix.

**Symptom.** A client that trained for all of `max-seconds` from its own earlier weights passed the check, and each of its updates was certified.

**Cause.** Its second call got 0 s, took no step and returned the shifted weights, which counted as keeping the whole offset.

**Fix.** That call gets at least 1/32 of the first one's time. If it returns its input, it is repeated with the first one's config.

**Tests.** `tests/integrations/test_flower_second_call.py`.

**Cost.** A correct client that uses all of its time, and needs over 1/32 of it before its first step, misses the round of the check. See [1543](1543-no-time-for-a-second-flower-call.md).

**Limit.** A mod that adds noise hides that a call took no step.
