# 1672. A server that remembers an abandoned epoch blocks submissions

A cost of [1560](1560-other-servers-prove-a-later-epoch.md), which the runbook did not mention.

**Found by** a model that read that change, and reproduced by another with validators restored from old disks.

**Symptom.** The operators accept the loss of a block that ended an epoch, and one node or aggregator still has its proof. A client that asks this server adopts the lost epoch, and its submission fails with `no_quorum`.
Before 1560, only a holder or a validator could cause this. No update is falsely reported as saved, and the client's `cache/head` does not keep the epoch.

**Cause.** A client cannot tell an abandoned chain from one that continues out of its reach, and in the second case it must not report the update as saved ([937](937-holders-prove-a-later-epoch.md)).

**Change.** No code changed. The runbook now resets the nodes and aggregators too when an epoch is abandoned. A lying member can keep the proof, as it already could for its validator and its holders.

**Test.** `test_abandoned_epoch_blocks_submissions_only_until_its_last_server_is_reset`. It does not run `validator recover`.
