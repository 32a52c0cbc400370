# 1084. A process's second Trainer with 8-bit Adam was refused

**Found by** a model that tested the fix of journal 992.

**How it showed.** With embeddings in `modules_to_save`: "AdamW.mng has tensors with the adapter's shapes outside optimizer.state".

**Cause.** The search for copies of the weights followed a singleton of bitsandbytes, which lists the embeddings of every model in the process.

**Fix.** The search skips it, and the singleton that lists paged moments.

**Test:** `test_registries_of_bitsandbytes_may_have_tensors_of_another_model`.
