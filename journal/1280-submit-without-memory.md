# 1280. `submit` without memory exited with the status of corrupt data

**Found by** a model that repeated the stress tests of release 0.2.

**Symptom.** With `RLIMIT_DATA` from 100 to 160 MB, a `submit` of 20 MB exited with 1 and a message of OpenBLAS, twice also with a traceback.

**Causes.** OpenBLAS calls `exit(1)` if it cannot allocate a buffer, which it does when numpy loads and for the first matrix product. The sketch of an update used such a product,
so it could also end a trainer's process. `submit` mapped its buffers while numpy loaded, on a thread that caught no error.

**Fix.** The sketch uses `einsum`, `submit` loads numpy first, and the thread leaves the error to the submission, which exits with 4. A limit under which numpy cannot load still gives 1.

**Tests.** `tests/cluster/test_low_memory.py`.

**Cost.** The products of a 60 MB sketch take 0.11 CPU seconds instead of 0.02, in one run. Mapping the buffers no longer overlaps the import, which was not timed.
