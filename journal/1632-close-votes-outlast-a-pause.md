# 1632. Close votes outlast a pause

**Found by** a model that read the rules for closing a round, and reproduced with one real replica.

**Symptom.** A round's deadline passes, and its task is paused before a close record commits. A lying validator that has kept the votes can close the round right after the resume, although that restarts the deadline. The round has its required updates, and its first deadline has passed.

**Cause.** Correct validators drop their votes at a pause, but a vote names only the epoch and the round.

**Why it stays open.** The ledger has no time of the resume to compare a vote's time with. The state would have to count the resumes, and each vote sign that count. That changes two formats and the audit's checks, and was not implemented.

**Test.** `test_close_votes_from_before_a_pause_do_not_close_the_resumed_round`, an expected failure.
