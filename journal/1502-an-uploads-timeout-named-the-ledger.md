# 1502. The timeout of an upload named the ledger

**Found by** a model that read the code.

**Symptom.** One node sent an invalid receipt or a refusal, and the others were slow. The error was `timeout after 1 s while reading the ledger`.

**Cause.** Either reply starts a read barrier beside the transfers. The barrier set the operation's stage, and nothing restored it.

**Fix.** Both barriers run without a stage. Saving and restoring it would be wrong if two overlap.

**Test.** `test_timeout_names_the_upload_after_a_read_barrier_beside_it`.

**Cost.** A timeout during such a barrier has the code `timeout` instead of `no_quorum`. Both have exit status 4.
