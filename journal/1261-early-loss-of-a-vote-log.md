# 1261. The generated seeds rarely lost a vote log before the first commit

Revises [939](939-what-no-recovery-or-verifier-can-know.md). **Found by** a model that compared the tests with release 0.2.

**How it showed.** No seed below 1,000 showed conflicting votes for the planted bug `no_restart_rule`, so it had a scenario of its own.

**Cause.** The votes conflict only if the log is lost before the first commit. Later, the check of promise 9 reports the bug first, which it did from seed 0 on. The generator seldom drew so early a loss: of seeds 0 to 5,999, 7 showed the conflict in 0.2, starting with seed 152, and 3 did now, starting with seed 2,482.

**Fix.** Seeds 600 to 699 of every thousand also lose a vote log in the first 100 ms, while two kinds of messages are dropped. The scenarios of the suite's other seeds are unchanged, and the sample has 125 more. The product did not change.

**Test.** `test_planted_bug_is_caught[no_restart_rule]` uses the generated seeds again, with 0.2's pattern and limit. 16 of the 100 seeds show conflicting votes with the bug, and none fails without it.
