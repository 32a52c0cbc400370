# 704. A lost page write went unnoticed in the ledger database

**Found** by a model that tested disk faults. With one page of `ledger.sqlite` as of a round earlier, a validator gave
wrong counts, and then crashed at every start.

**Cause.** Checksums covered single rows, and nothing covered the table.

**Fix.** Each commit stores the sum of the checksums of the table `history`, and each start compares it. A mismatch
discards the database. The sum names its checkpoint, so rows that an earlier release added are no mismatch.

**Tests.** `unit/consensus/test_database_faults.py`.

**Cost and limits.** A start reads the whole table. A write that is lost while the validator runs is found at the next
start.
