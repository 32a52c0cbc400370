# 1002. A resume within a stream submitted a fraction of the round

**Found by** a model that tested the connectors.

**How it showed.** With rounds of one pass, a member that resumed after its first pass submitted 2 steps of 10.

**Cause.** The Trainer skips as many batches as it has ever trained, which ends the pass at once. The callback took that for a whole interval.

**Fix.** Such a round continues until it includes a whole pass, as after an epoch that a deadline has shifted.

**Test:** `test_resumed_round_has_a_whole_pass_through_its_stream`.

**Cost.** The steps before the checkpoint are additional to that pass.
