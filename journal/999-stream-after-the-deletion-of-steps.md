# 999. A stream's rate fell to 0 after `plan.steps` was deleted

**Found by** a model that read the connectors.

**How it showed.** The trainer used up its schedule before the last round, and then failed because it trained nothing.

**Cause.** A pass through a stream has no known length, so the schedule was no longer aligned with the round.

**Fix.** The schedule keeps the deleted steps. Each round has its own rates, and repeats the last one for the rest of the pass.

**Test:** `test_stream_has_each_rounds_rates_after_the_deletion_of_steps`.
