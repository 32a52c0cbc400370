# 824. Exclusions that nobody can verify

**Found by.** Reviews by models, and a model that tested governance.

**Symptom.** A correct auditor disputed a correct round, because the holders of an update that was excluded as
unreadable returned right after it. A bundle said "All checks passed" for such an exclusion.

**Cause.** A read after the round was taken as proof about the round. An auditor sees the same if the holders returned
as if three aggregators lied.

**Fix.** The result is `incomplete`, so the model is never confirmed, and every member gets the error
`exclusion_unconfirmed` until it acknowledges it. A report with an exclusion that it could not verify has `matches`
null, and calls the round partly unverified.

**Test.** `test_false_exclusion_as_unreadable_is_not_confirmed_and_alerts_every_member`, which replaces the case that
expected a dispute; `tests/unit/audit/test_unverifiable_exports.py`. The history checker no longer accepts any dispute
of a correct round.

**Cost.** Real censorship as `unreadable` raises an alert but no dispute, so it sets no `Model.disputes`. A bundle still
cannot tell whether the exclusion was true.
