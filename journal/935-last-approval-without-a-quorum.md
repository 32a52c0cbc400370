# 935. The last approval of an admission failed although it executed

**Found by** the model that fixed [702](702-newcomers-halt-the-ledger.md).

**Symptom.** `governance approve` ended in `no_quorum` if the new quorum needed a newcomer that had not started.

**Cause.** It read the result after a read barrier, which needs that quorum.

**Fix.** An execution is final, so a head with the approval suffices to report it.

**Test.** `test_last_approval_reports_an_admission_after_which_too_few_validators_run`.

**Cost.** One more request for each approval that is not the last.

**Still open.** A member that completes its own exit is refused before it gets a proof, and its error says so. A refusal alone does not show which proposal caused it, so the client does not report success. And a newcomer without a vote log that first starts after its admission looks exactly like one that has voted and lost its disk, so it cannot vote without a quorum of the others ([712](712-homes-without-the-marker-or-a-cache.md)). Both now have expected failures.
