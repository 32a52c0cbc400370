# 700. Founders with old disks resumed their epoch

**Found** by a model that tested the ledger. After a consortium had grown from 4 to 10, three founders restarted on old
disks, formed a quorum of the first epoch, and certified an update that the ledger never got.

**Cause.** A validator counted its restart quorum in the validator set of its own head, and refused the keys of all
later validators, so their proofs never arrived.

**Fix.** A validator keeps its epoch proofs outside the data directory too, and reads those of the home's `cache/head`.
Storage nodes and aggregators start from that head if its epoch is later. Validators offer their proofs, with a signed
address, to each peer that does not vote, under a key that is derived from the consortium id. With the proof that its
epoch has ended, a replica does not vote. It passes the proof's finalization on, since a faulty validator may have shown
it to nobody else. If its chain contradicts the proof, it exits, at every start.

**Tests.** `unit/consensus/test_later_epochs.py`;
`test_offered_proof_of_a_hoarded_epoch_end_reaches_the_other_validators`.

**Cost and limits.** One small request each second to each validator that does not vote, from epoch 1 on. If the homes
and caches of such a quorum are as old as its disks, nothing distinguishes it from a consortium that never grew, until
the first offer arrives. No protocol can close that gap, so it stops then.
