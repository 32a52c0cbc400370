# 756. A command truncated its output, and exited with 0

**Found by** a model that repaired the store, from one failure of `test_promises_hold_while_the_consortium_changes`.

**Symptom.** That test's JSON ended at about 128 KiB. With `PYTHONUNBUFFERED=1`, stopping and continuing a command during a blocked write
left 65,536 of 7,888,891 bytes. Which signal the test's command got is unknown.

**Cause.** Without a buffer, Python's text layer ignores the count of a short write.

**Fix.** The command line gives such a standard output a buffer, which it flushes at each line.

**Test.** `test_signal_during_a_blocked_write_truncates_nothing`.

**Cost.** None.
