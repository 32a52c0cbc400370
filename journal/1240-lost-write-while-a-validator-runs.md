# 1240. A running validator did not notice a lost write

Revises the limit in [704](704-lost-page-of-the-ledger-database.md). **Found by** the model that fixed it.

**Symptom.** If the disk dropped a page of `ledger.sqlite` despite `fsync`, the validator read its rows as absent or outdated until its next start,
and voted and answered with them.

**Cause.** Only a start compared the sum of the rows' checksums.

**Fix.** The start keeps that sum in memory for each key range of about 16 kB, and each commit updates it. Every read then verifies the sum of
its range, so no wrong row is ever used. The number of blocks is in memory too. A mismatch discards the database, as before.

| Rejected, on paper | Reason |
| --- | --- |
| A periodic check of the whole table | Reads between two checks stay wrong. |
| A checksum of each row in memory | Hundreds of MB after a year, and it cannot show that a scan lacks a row. |

**Tests.** `tests/unit/consensus/test_database_faults.py`. `test_no_outdated_page_changes_a_read` reverts each page of an open database in turn.

**Cost.** A read of a row takes 44 µs of CPU time instead of 18, in a table of 200,000 rows, which has 8,600 ranges. A year with 40 members needs
about 50 MB for them (calculated).
