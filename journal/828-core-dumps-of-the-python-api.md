# 828. Core dumps of the Python API

**Found by.** A review by a model.

**Symptom.** A core dump of a training process had the member's keys.

**Cause.** [342](342-swap-and-core-dumps.md) left the caller's process alone.

**Fix.** The first `Client` empties `coredump_filter`. The hard `RLIMIT_CORE` stays, as lowering it cannot be undone,
and later clients leave the filter as the program has set it.

**Test.** `tests/cluster/test_client_core_dumps.py`

**Cost.** A dump of such a process, or of its later children, has no memory unless the program restores the filter.
