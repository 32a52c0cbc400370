# 1072. A conflict without evidence

**Found by** the history checker, in one of four runs with a lying member under load.

**Symptom.** A second update with `skip_checks` got `conflict`, and the ledger had no evidence.

**Cause.** The client ignored every refusal of its evidence record, because a certificate of version 1 yields none. The validators also refuse a member that has just been suspended,
as the history's lying member is at times. That run's data was not kept, so this cause is inferred; the test gives the same symptom.

**Fix.** The call raises `unauthorized` for that refusal.

**Test.** `test_member_that_is_suspended_before_its_evidence_commits_gets_no_conflict`.

**Cost.** None without `skip_checks`.
