# 706. The ledger stayed halted after a recovery

**Found** by a model that read the manual's caveats, and reproduced by one that tested disk faults. The only remaining
log named a notarized block that nobody had, so all four validators waited for it.

**Cause.** A validator voted on certificates alone, and logged them without their blocks. For the same reason, a
finalizer that kept its log did not always keep the finalized block.

**Fix.** A validator votes only while it has the chain of its highest notarized block, and logs that chain with the
vote.

**Tests.** `test_recovery_resumes_if_the_only_remaining_log_has_seen_votes_without_their_blocks`. The planted bug
`no_restart_rule` shows only before the first commit, which the generated seeds no longer reach, so it has its own
scenario.

**Cost and limits.** A validator that missed a proposal votes one fetch later.
