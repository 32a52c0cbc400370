# 892. A timeout of 0 that was not deferred

**Found by** CI, where `test_outage_neither_binds_the_member_nor_uses_up_its_quota[validator-2]` failed once at the stage "waiting for a validator".

**A wrong guess.** I took that for a hang of validators that lacked the last block, and made the test wait for equal heights. That changed a fault test's timing and fixed
nothing, so it is undone.

**Cause.** The call did not hang. `submit_update` subtracts its first step from its timeout, here 0.1 s, which under load leaves 0. The tests' helper `defer_timeouts` treated
0 like `None`, and did not defer it. The product was right.

**Fix.** The helper defers every timeout but `None`. No limit, workload or assertion of a test changed.

**A second reader** agreed, and found that the error named the remaining timeout instead of the caller's, which could fail another test now and then. The client now
passes the elapsed time separately (`test_error_names_the_callers_whole_timeout`). It also found two weakened checks, both restored: `PacedRound` sorts only the standbys'
reads ([880](880-second-reading-against-release-0-2.md)), and the test of finite streams bounds the requests for batches.

**Test:** `test_timeout_that_an_earlier_step_has_used_up_is_deferred`. In 36 concurrent processes, the failing test's steps failed on 93 of 673 clusters before, and on 0 of 471 after.
