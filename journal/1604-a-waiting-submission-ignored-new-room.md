# 1604. A submission that waited for a reinstatement ignored other room

Revises 1500. **Found by** a model that tested that fix.

**Symptom.** A disk was full for 5 s. The submission waited 120 s for declared nodes that were no longer needed, and missed its round.

**Cause.** Only a change of those nodes ended the wait.

**Fix.** The upload is also repeated every 5 s, which notices a closed round too. The limit of 120 s stays. The tester's script now saves after 6 s.

**Test.** `test_waiting_submission_uses_room_that_appears_without_a_reinstatement`. **Cost.** Up to 24 further attempts and probes in a full store.
