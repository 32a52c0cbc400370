# 1424. An unchecked Flower client after a missed round

**Found by** a model that tested the fixes of the integrations.

**Symptom.** With `allow_unchecked_model`, a client that continued from its own checkpoint was refused, and was certified when it restarted one round later.

**Cause.** A new process compared its result with the member's update only if that was an input of the parent.

**Fix.** Without such an input, the client is always trained once more from shifted weights.

**Test.** `test_unchecked_client_that_ignores_the_parameters_is_refused_after_a_missed_round`.

**Cost.** An unchecked client that starts after a round without its input trains twice in its first round.

**Limit.** If the parent nearly equals the member's own input, the comparison can miss such a client for that round. It did in 1 of 4 runs of the script that found this.
