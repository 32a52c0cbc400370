# Proving revocations and rollbacks

## Problem

A bundle ends with its last round, so it showed no later revocation or rollback, although its anchor was later than both.
`test_replay_and_bundle_report_the_revocation_and_the_rollback` got `"revoked": []`.

## Options

| Option | Result |
| --- | --- |
| Add the records, with their proofs | Rejected: an exporter can omit them, and an approval record does not prove that its proposal was executed |
| Add every block up to the anchor | Rejected: the certificate of an old update would have the size of the ledger |
| A sparse Merkle tree of rounds in the state | Rejected: a bundle's replay has no history, so it could not compute the root after the revocation of an earlier update |
| A hash chain of revocations, and the list of rollbacks, in the state | Chosen |

A replay appends to the chain without history. For the same reason, a proposal that repeats a revocation appends too. Each link has
its ledger index, so an export needs only the entries after its own records, and usually none. An export grows with all later
revocations, and a member can make one per round. Rollbacks need the governance threshold, so the state holds them whole, and
`model get` needs only a head.

Version 1 states have neither field. The upgrade record carries both, and validators check them against their tables, which reads every
round once per check. I did not measure that on a long history.

`model get --round N` and exports worked without a quorum in 0.1. They now wait 2 s for a read barrier, and then use one validator's head.
`wait_for_model` makes no barrier, and fetches a head while it reads the model.
