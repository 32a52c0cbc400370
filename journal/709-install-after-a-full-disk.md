# 709. `found install` could not be repeated

**Found** by a model that tested governance. After a full data disk, the retry was refused, and without those vote logs
the ledger never started.

**Cause.** The genesis, which marks a home as installed, was written before the vote log.

**Fix.** The log comes first, then the removal of `unused-validator-key`, then the genesis. Each step can be repeated.

**Tests.** `test_installation_can_be_repeated_after_a_full_disk`.

**Cost and limits.** None.
