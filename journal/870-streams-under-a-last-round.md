# 870. Streams under a last round

**Found by** a model that tested the clients, and the test of the first fix.

**How it showed.** With `last_round` and no steps, a streamed data set could not start. With steps, a finite stream hung after its first pass.

**Cause.** The callback made the run unbounded: `max_steps` was -1, which the Trainer refuses for a stream, or over a billion. In each pass the Trainer loops that often, also after the stream's end.

**Fix.** A stream gets only the plan's length, because the Trainer repeats it without limit anyway. Without steps it keeps its own. No event names the Trainer, so it is found by its state. [877](877-second-try-of-the-connector-fixes.md) replaces the limit on the length.

**Test:** `test_finite_stream_is_repeated_until_the_last_round`.
