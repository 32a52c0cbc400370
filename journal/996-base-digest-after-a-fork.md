# 996. A forked child hung in the base model's digest

**Found by** a model that tested the client.

**How it showed.** `submit_update` with a `PeftModel` never returned in a forked child, if its parent had hashed another base.

**Cause.** `blake3.AUTO` uses one global thread pool, whose threads a child lacks.

**Fix.** Each hasher has its own pool, of at most 8 threads.

**Test:** `test_forked_child_computes_the_digest_of_its_parent`.

**Cost.** A pool is started for each tensor.
