# 1054. A client's read started again after each connection reset

**Found by** a model that looked for the cause of [1050](1050-reads-continue-after-a-failure.md) elsewhere, in a unit test.

**Symptom.** The read of a model or an update that takes longer than the interval between two resets ended only with its timeout.

**Fix.** The client keeps the decoded stripes, and a retry requests the others one at a time, four at once.

**Test.** `test_retries_continue_a_read_that_no_attempt_can_finish` in `tests/unit/client/test_payload_reads.py`.

**Cost.** A retry sends more and smaller requests.
