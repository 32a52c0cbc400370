# 821. Exports that passed or failed wrongly

**Found by.** Models that tested the audits and governance.

**Symptom.** A ledger export with invented `retractions` passed. With a full `TMPDIR`, `audit verify` ended in a
traceback with the status of `integrity`, and a read error of a payload failed check 9.

**Cause.** Nothing read the field. SQLite's error was not caught, and every `OSError` counted as a wrong file.

**Fix.** The field fails check 1. Both errors reach the caller as `OSError`, which gives exit status 4 for a full disk
or `EIO`.

**Test.** `tests/unit/audit/test_unverifiable_exports.py`

**Cost.** None.
