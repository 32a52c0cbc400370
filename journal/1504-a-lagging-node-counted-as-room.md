# 1504. A node that could not follow the ledger counted as room for a blob

Revises [1342](1342-full-node-counted-as-room.md). **Found by** a model that tested the early reinstatement.

**Symptom.** Of 8 nodes for blobs of 6 shards, two were declared lost and had returned. A firewall then dropped a third node's outgoing connections.
No model was certified until the wait of the two ended, which takes up to a day. That breaks promise 5.

**Cause.** The third node still answered as `ready`, and the probes for an early reinstatement ignored its height.

**Fix.** A waiting node and the validators count a node only if it reaches their own height within the probe's 10 s. A follower pauses for up to 3 s, so
they repeat the status request. The client's probe of [1500](1500-no-capacity-before-a-reinstatement.md) requires no height: a returning node that lags
must not end a submission. With the fix, the tester's script finished three rounds in 88 s.

**Test.** `test_node_that_cannot_follow_the_ledger_is_no_room_for_a_blob`.

**Cost.** These probes take up to 3 s longer. A correct node that lags for 10 s can end another's wait, as a silent one already could.

**What remains.** The validators do not declare such a node lost. `doctor` reports it as `server_lagging`.
