# 703. One failed read discarded an intact ledger

**Found** by a model that tried the public bug reports of similar systems. One `EIO` made a validator rename its
database and fetch the chain again. On a shared array all did, and the ledger halted.

**Cause.** SQLite reports `EIO` as `SQLITE_CORRUPT`.

**Fix.** After that code, the validator closes the database, and discards it only if two integrity checks give the same
errors and the file is readable in between. An intact file is opened again; an unreadable one is kept, and the process
exits.

**Tests.** `test_validator_keeps_its_database_after_a_read_error`.

**Cost and limits.** Up to three more reads of the file, only after such an error.
