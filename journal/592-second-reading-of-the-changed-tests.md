# 592. Second reading of the changed tests

Revises the row of [573](573-exact-checks-in-the-integrations.md) on an optimizer's copy outside its `state`.

## Problem

The fixes of release 0.3 changed or deleted existing tests, helpers, simulators and checks, and whoever changes both the product and its test can lose a
refusal without noticing. A model that wrote none of those changes read them all, up to 6114928, and asked whether each test still refuses what it refused
in 0.2. It also ran the original reproductions of 0.2's faults, unchanged and once each, on f5b8f6b.

## Changes that were weaker

| Change | What it accepted | Now |
| --- | --- | --- |
| The tests of slow weights outside `optimizer.state` went with their threshold | The product signed updates that the optimizer had pulled back to the local weights | Restored, with the exact check below |
| `losses` skipped a history without the injector | The validators' declaration of a healthy node in `test_governance_changes.py` | Only a declaration without votes is skipped there |
| `remove_added_keys` dropped every key that a fixture lacks | An invented task, tag or record count | Each added path is listed again |
| `create_task` always accepted risks | A false `RISK` for an ordinary task | Only if the members aggregate |
| The test of an abandoned parent in a later round was deleted | In the cluster tests, a client that requires the parent only in the first round after a rollback | Restored for named parents |
| `ControlledRound` names the parent instead of the round | The client refused a conflict after the round's end by itself, so no validator saw it. The test of that evidence failed | Fixed in the client; the test is unchanged |

The product passed the middle four as it was. For the first, I considered comparing the optimizer's attributes with the weights, but a copy differs from them
after a resume or a few steps. So the callback refuses any matrix of an adapter's shape in an attribute other than `state`, at the start and before each
update. No such matrix could be cleared after a rollback either. Every optimizer class of `torch.optim`, `schedulefree` and `transformers.optimization` passes.
A copy in a closure or a further object still escapes, which 0.2's threshold could catch. This check has had no second reader.

## Changes that hold

| Change | Why |
| --- | --- |
| The round simulator uploads again and restarts the deadline after a round adopts new keys | Without the restart, 5 of 6 inputs arrive, but the simulator was wrong. Only a round with no update adopts keys, and `RoundCloser` fixes its cutoff when `min_updates` arrive, later by their delay. In round 1 that is at least the simulator's time |
| Its progress bound gains 300 s | Only with a permanent loss, after over a third of the inputs failed: the timeout for exclusions no longer shortens |
| `run_hoarded_epoch_end` changes validators at 1,500 ms, not 1,000 | It asserts its precondition, and must still catch its planted bug |
| `Consortium.commit` adds decisions | The ledger refuses a missing decision only after the model's earlier checks, and with its own code. The three tests that refuse an undecided model assert the other codes |
| `execute_proposal` adds `--task`; `CHANGED_TEXTS` | Other tests propose without a task; the recorded text must still match, with one fixed line added |
| Parity checks; a node with only hash tables | Forgeable evidence now only raises an alert. So a node that keeps its models' chunks and discards its updates' is no longer removed automatically. `list_lost_nodes` is stricter: it also sees a node that has returned |
| Rollbacks and dates | A missing parent is refused in both directions, where distances decided. Each refused date has a successor |
| Erasure | Three exact entries instead of one |
| Evidence after a rotation | Reversed on purpose within the key's rounds. Earlier and later rounds, and those of version 2, are still refused |
| A connection that accepts no data | The same timeout and assertion, with pings |
| Forwarding, idle reports, probe reads, the count of refusals | The mechanisms are deleted. Limits and access are tested for retained stripes, and the simulator now permits no repeated read |
| `rank_added_nodes_first` | It changes no ranking of equal members, and otherwise gives the faulty ones the first ranks |
| A node's timers; the generator's exemption of the upgrade record | One shard that is missing for 40 minutes of uptime rightly gets a vote. The link's margin is still 0.4%. Only a version 2 ledger takes that record |
| The history checker | `losses` is stricter than at 33abd56, and the exemptions of `repair`, `conflicts` and `freshness` are gone. I found no rate or rule from the product's behavior |

## The reproductions

Of 48 test cases, 44 pass, and of 32 scripts, 28. The other eight:

| Reproduction | Why it fails | Counterpart |
| --- | --- | --- |
| Two histories that `losses` must refuse | `check_losses` takes a timeline | Both pass with it |
| A proposal revokes an update that the upgrade copied | A proposer that cannot read it must name both rounds | `test_upgraded_governance.py` passes |
| Two scripts that submit by round number after a rollback | `invalid_input` | Both pass: one expects that error, and the other names the parent |
| Founding with a trainer | The script has no auditor, which 0.2 also required | It passes with one |
| A reader submits another member's revoked update | Not fixed | An assumption of promises 4 and 6 |
| Five holders of a decided input fail, and all aggregators restart | Not fixed: the round needs a rollback | An assumption of promise 5 |

## A later reading

Another model, which had written none of it, read what changed after 6114928, and the ledger client.

| Subject | Finding | Now |
| --- | --- | --- |
| `test_own_state.py`, `test_storage_monitor.py`, `test_shard_files.py`, `test_database_file.py` | Against 0.2 they only add tests. Their rewrites keep every expected value, and replace less of the product. The slow clock became validators that are a year ahead, which runs the same code | Unchanged |
| `test_validators_join_and_leave` | It adds the key generation that the open round now awaits, and keeps every assertion | Unchanged |
| The limit on the ledger's growth | Weaker | Lower than in 0.2 ([670](670-config-rows-without-node-states.md)) |
| The pattern of `pending_generation_blocked` | Weaker: any halted round passed | Restored. The checker reports a round that has awaited a key for half of its timeout as `rotation` |
| Hypothesis without `deadline` and `too_slow` | Right, as both assert a duration. Four property tests had no seed | One profile seeds all |
| The test that deleted a home under its client | The cached head was written by a thread that even `close` did not await | `close` awaits every thread of its loop. Tests close a home's clients before deleting it, and copy it without temporary files |
| A reinstated auditor's `keys sync` | The test failed once, because an aggregator had already shared the keys. A pause of 8 s reproduces that | It stops the aggregators first, so only the command can share them |
| The process pool's race | A test that forces it found a second outcome: the pool's manager waits for the missed worker, and `shutdown` hangs | A broken pool's workers are killed first |
| A home that cannot be written | It reported an abandoned parent, and forgot it | It fails before it asks the ledger |
| Refusals of one request | They were counted by endpoint, so a liar that changed its address during the call counted twice. Their threshold also ignored validators that joined meanwhile | Fixed, and tested in `test_lying_validators.py` |
| A query's f + 1 equal answers | The threshold followed a shrinking set of validators, while the earlier set answered | The same |
| The proof of an `overdue` record | A liar can answer with the round's earlier one. The only caller ignores the proof | Unchanged |

## The caveats of 0.2

| Caveat | Now |
| --- | --- |
| Readers of a finished task; forged parity evidence; an empty node; a late member; a model's holders; an erased update in a bundle; an inferred parent; an inferred task; a revocation across the upgrade; an export that passes as one of 0.1 | Fixed. The reproductions or counterparts pass. I did not run the tests of the late member and of the choice of holders |
| A rotation escapes evidence; reservations are in memory | Fixed |
| Former validators sign another history | Fixed for a verifier, home or server that is given a trusted epoch. Otherwise it takes a quorum of one past epoch, which the promises exclude ([552](552-temporary-files-links-and-trusted-epochs.md)) |
| A node has its shard rebuilt for each challenge | Outside the tolerance: it is one of the 4 tolerated holders, so it and a region are 5 |
| Repair gives a former reader shards | Reduced: only after every other member with a free slot has failed or been late ([521](521-forgeable-evidence.md)) |
| A recovery of vote logs loses a block | Outside the tolerance, and the manual now has the code's condition |
