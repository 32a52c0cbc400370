# 934. A replaced validator key escaped the check of the quorum

**Found by** a model that read the fix of [702](702-newcomers-halt-the-ledger.md).

**Symptom.** A removal that would halt the ledger was accepted if it also replaced the key of a validator that was down.

**Cause.** Every key that had never been in the set counted as a running newcomer.

**Fix.** A current validator must answer under its current key, whatever the proposal replaces.

**Test.** `test_removal_that_would_halt_the_ledger_is_neither_proposed_nor_approved`.

**Cost.** To count such a validator, replace its key in one proposal, start it, and remove the other in a second.
