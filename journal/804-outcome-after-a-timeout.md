# 804. An update whose call timed out had no outcome

**Found by** a model that tested the client.

**Symptom.** The update was certified and later rolled back, but the latest model did not say so.

**Cause.** The home recorded its last round only when the call returned.

**Fix.** A read also looks up the rounds that the home has reserved since.

**Test.** `test_update_whose_call_failed_after_the_commit_is_reported`. **Cost.** One query for each such round.
