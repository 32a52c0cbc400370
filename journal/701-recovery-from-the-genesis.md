# 701. `validator recover` and `found install` started a second chain

**Found** by models that tested the ledger, the runbooks and governance. Founders with empty disks recovered among
themselves at round 0, although later members had every block. A repeated `found install` did the same.

**Cause.** An empty disk names the validators of the genesis, and the recovery took those for all. `found install`
created an empty vote log whenever the home lacked `genesis.json`.

**Fix.** The recovery uses the proofs of journal 700. At height 0 it also needs a reply from a validator with a vote
log, and a reply names the latest epoch that its sender's log knows. The first log needs the file
`unused-validator-key`, which is created with the key and removed with that log. This also closes the second empty log
of a key whose first restart record never committed.

**Tests.** `test_recovery_of_every_founder_adopts_the_chain_of_the_later_validators`,
`test_recovery_without_any_block_or_log_starts_no_chain`,
`test_installation_in_a_home_that_has_lost_its_genesis_creates_no_vote_log`.

**Cost and limits.** A ledger of which no block and no log remains cannot be restarted. A home that 0.2 created and
never installed lacks the file, and must be created again. A copy of a home from before its first log still has the
file; the ledger's restart record then discards that log, as before. A block that only lying validators and lost logs
had finalized is still lost in a recovery: no correct validator has a trace of it, so no fix exists.
