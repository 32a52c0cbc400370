# 939. What no recovery or verifier can know

Models that tested release 0.2 found the first two. No code changed.

## A block whose finalizers are all lost, absent or lying

Only validators keep blocks. A storage node keeps the state and its own assignments, and an aggregator or a home a head or the proof of one record. So once no correct validator that takes part has the block, no recovery can restore it. A head could show that a block is missing, but waiting for it lets the liar halt the ledger permanently, and saves nothing. If only the client has seen the commit, the recovery cannot even tell this run from one in which the block never committed, where it must resume. A running party that has verified the block reports `the validators have lost committed blocks` while the new chain is shorter.

## A recovery that waits

If the only remaining vote log has lost its database, it proves commits whose blocks nobody has. If it is from 0.2, it can name a notarized block that nobody has, and that may have committed. The recovery then waits, which is correct: continuing would abandon blocks that a backup may still have. The runbook lacked the step with which the operators abandon them, and now has it. `test_recovery_abandons_blocks_that_only_a_vote_log_proves_once_that_log_is_deleted` runs the first case.

## A bundle from former validators

A verifier gets the genesis and a bundle. A quorum of the founders' keys can make the very bundle that a consortium with that genesis and no change of validators exports, and which the verifier must accept. So no check of those two inputs refuses the forgery. Requiring a trusted epoch once a bundle spans a change does not help, because the forger omits the change. Keys that erase their past do not help against founders that keep a copy. The only remedy is a third input that is newer than the keys, which is the trusted epoch, and the verifier cannot know whether a newer one exists.

## The planted bug `no_restart_rule`

[880](880-second-reading-against-release-0-2.md) notes that the generated seeds no longer find it. It left one rule in place, which discards an empty log once the ledger has a restart record of its key. The new planted bug `lost_log_counts_as_empty` removes that rule too, and the unchanged generated seeds find it.
