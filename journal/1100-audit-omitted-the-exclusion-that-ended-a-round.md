# 1100. The audit omitted the exclusion that ended a round

**Found by** a model that tested the end of decided rounds.

**Symptom.** After an exclusion had ended a decided round, the audit named another cause, listed no exclusion and passed all
checks. `audit watch` confirmed the round although the input was readable, so lying aggregators raised no alert.

**Cause.** The audit took exclusions only from a manifest, and such a round has none.

**Fix.** A round without a manifest reports the exclusions of its ledger state. They are `attested`, a replay tests them, and
`is_ended_by_exclusion` gives the cause. The status page's list of causes has the exclusion too.

**Test.** `test_cancelled_round_reports_its_exclusions_and_its_cause`, and
`test_audit_does_not_confirm_a_round_that_the_exclusion_of_a_readable_input_ended`.

**Cost.** A round that a proposal ended after an exclusion is now also partly unverified.
