# 1441. A test's liar certified the right model too early

**Found by** a model that ran `test_two_colluding_aggregators_certify_nothing_and_leave_evidence` under load. With `omit_input`, the round had already ended where the
test expects it to wait for the third correct aggregator.

**Cause.** The test was wrong. That liar forges only its reports. It still computes the decided model, and can certify it with its own attestation and two correct ones.
With a pause of 8 s before the assertion, the round ended with the four right inputs.

**Fix.** In this test the liar skips the certification, as `attest_wrong_manifest` does. The assertions are the same, and they also pass with the pause.
