# 747. A clock step stopped repairs, or emptied the trash

**Found by** models that tested the store, the public interfaces and disk faults.

**Symptom.** After a clock that was 8 hours ahead was corrected, a node restored none of its 16 files. A clock that was two days ahead purged files
that were seconds old.

**Cause.** Retry times, the collector's times and the trash's ages were Unix times.

**Fix.** All three use the monotonic clock. A new process resets the stored times, and counts a file's day in the trash from when it first sees the
file.

**Test.** `tests/unit/storage/test_clock_steps.py`.

**Cost.** A node that restarts every day keeps its trash until it needs the space. So `storage status` no longer counts the trash when it calls a
node full.
