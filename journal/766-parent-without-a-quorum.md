# 766. `wait_for_parent` relied on one validator

**Found by** a model that tested the trainers.

**Symptom.** With lagging validators, release 0.2 returned an abandoned model to train from. The read barrier that every model read has gained since then covered both reported cases, but not a barrier that takes over 5 s.

**Cause.** After that time a read returns its model with an unknown status, and `wait_for_parent` compared it with one validator's head.

**Fix.** It waits for a quorum in that case.

**Test.** `test_parent_is_not_returned_on_the_word_of_one_validator`. **Cost.** None while a quorum answers.
