# 1650. A second Flower call that ran no model

Revises [1550](1550-a-second-flower-call-without-a-step.md). **Found by** a model that tested that fix.

**Symptom.** A correct client with master weights raised "the Flower client trained no PeftModel" if its short second call had no time for a step.

**Cause.** Such a call has no forward pass. Only an unchanged result led to the repeat in full, and this refusal came first.

**Fix.** A second call in which no `PeftModel` ran is repeated in full too.

**Test.** `test_checked_client_whose_second_call_runs_no_model_is_accepted`.

**Cost.** As in 1550: a client that uses all of its time in the repeat misses that round.
