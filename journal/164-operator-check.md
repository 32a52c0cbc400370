# The fixes of 0.2, checked as an operator

## Method

A model that wrote none of the fixes ran the runbooks and the upgrade with the command line and the Python API: local clusters of 4
to 7 members, 12 kB adapters. Scenarios were repeated with a restart in between, in another order, or two at once. Two clusters
were founded by 0.1. One had a rotation, a new aggregator, a rollback, an unfinished repair and an open round. The other had a closed
round, three open proposals, and two members that upgraded late. Both ran further rounds.

## Fixed

| Test | Before the fix | Fix |
| --- | --- | --- |
| `test_restored_home_submits_the_reserved_update_after_a_refusal` | `this home has already signed update c3e9...` | The home deletes its record of a fingerprint that the validators refuse |
| `test_concurrent_changes_of_one_member_both_take_effect` | `sequence=0, expected 1` | Sign again with the next number, as `node` commands do. A committed edit returns its proof, so none is applied twice. |
| `test_start_follows_governance_while_the_auditor_is_suspended` | `14 processes are not ready after 60 s` | Fall back to the members' client keys |
| `test_start_does_not_wait_for_a_running_process_that_the_ledger_refuses` | `not ready after 30 s: member-00-aggregator is recovering` | Wait only for admitted or named processes |
| `test_reinstated_member_is_told_its_first_round` | `'member-03' is not an active member` | The message names the round |

For the first, writing the home's record only after the validators' reservation was rejected: two processes on one home could then
split the validators, and both would lose the round.

## Open: an outage can leave a round open for good

With 8 of 16 nodes down, all 4 members timed out. After the nodes were back, each got `conflict` for a newly trained adapter, and
the round stayed at 0 updates while `doctor` was all ok. A rollback to the parent ended it. The signing log of 0.1 has the same rule,
and the loop in its API page exits on a timeout, which discards the adapter.

| Option | Result |
| --- | --- |
| Reserve only once the shards are sent | Not built. It covers a storage outage but no ledger outage, and a node takes only 4 uncertified shards of a member in a round, which a restarting trainer uses up. |
| Keep the payload in the home | Not built. To cover a kill, it needs a plaintext write of the whole update before every submission. |
| Let a member supersede its update, or let an overdue round end without `min_updates` | Not built. Either removes the whole kind, and changes the ledger's rules. |
| The documented loop keeps its adapter, and a runbook names the rollback | Done. It does not help a trainer that is killed with an unsaved adapter. |

## Open: the inferred parent

After a rollback and a `model get`, `submit --round` refused an abandoned adapter, but saved a `cp -r` of it, which has a new file
time. It refused two honest adapters: one from a restored home, and one after an attempt with the ended round's number. `--parent`
saved the first; the second was not retried. File times and distances cannot decide these cases, so the documented loop now passes `parent`.
