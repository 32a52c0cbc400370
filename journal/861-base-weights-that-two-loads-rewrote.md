# 861. Base weights that two loads of PiSSA or OLoRA rewrote

**Found by** models that tested the connectors and the client.

**How it showed.** A loop that reused its base model certified training on weights that were up to 98% wrong.

**Cause.** These initializers subtract components from the base at each load, so the check skipped exactly those weights.

**Fix.** The check computes what one load subtracts, and compares the first rows. A second load errs by about that much again, so the tolerance is a tenth of it plus a rounding. It costs one decomposition of each layer in each process, as PEFT's own load does.

**Test:** `test_base_that_two_loads_have_rewritten_is_refused`.
