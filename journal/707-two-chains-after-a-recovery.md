# 707. An absent validator's return crashed the others

**Found** by a model that tested the runbooks. After `recover --absent` had lost blocks, the absent validator's start
made every other exit with `committed block 21 is invalid`.

**Cause.** The lost blocks have valid finalizations in the same epoch, and a batch was executed without a check that it
extends the head.

**Fix.** A heartbeat has the digest of the sender's head, and a batch is compared with the chain by hash. A replica
ignores a peer on another chain. It exits if f + 1 validators have another chain, or if a later epoch continues one.

**Tests.** `test_absent_validator_with_lost_blocks_stops_and_the_others_continue`.

**Cost and limits.** 32 bytes in each heartbeat. If the lost blocks ended an epoch, the later epoch wins and the
recovered validators stop, so the runbook empties the absent validator first.
