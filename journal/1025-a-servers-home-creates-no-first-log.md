# 1025. A server's own home creates no first vote log

**Found by** a model that tested the admission of validators.

**Symptom.** A newcomer followed the runbook with a writable home that had only its validator key, and so skipped `validator init`. A founder failed before the newcomer had voted,
and the ledger waited for that founder.

**Cause.** The runbook said that any writable home creates the log, and the start logged nothing. Only the home that created the key knows that it has never voted.

**Fix.** The runbook names that home, and a start without a log names the command. Creating the log from any home would let a validator that has lost its disk vote twice.

**Test:** `test_start_from_a_copy_of_only_the_keys_names_the_missing_vote_log`.
