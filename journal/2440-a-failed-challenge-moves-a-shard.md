# 2440. A failed challenge moves a shard, and only an outage loses a node

Revises [125](125-loss-needs-a-repairable-blob.md), [520](520-nodes-return-by-themselves.md), [521](521-forgeable-evidence.md),
[1057](1057-early-reinstatement.md), [1201](1201-parity-before-a-deletion.md), [1203](1203-blocked-rebuilds.md) and
[1503](1503-a-cancelled-rebuild-counts-as-failed.md).

## Problem

One missing shard got a whole node declared lost, so the node and the validators had to guess whether it could have been rebuilt. Each
guess failed in one direction: a member that stalled repairs got a correct node declared, and a holder that cancelled its rebuilds was
never declared. A node that kept its models and discarded its updates' chunks was never caught. The doubling wait needed two exemptions.

## The rule of ledger version 4

- The validators declare a node lost that has failed their probes for `lost_after_seconds` (L). A node that lacks a shard and cannot write
  fails them, and reports itself. No other member can cause that, since the [corrections](#corrections).
- If a quorum's challenges of one shard fail for L, a `shard_loss` record gives that shard to a node that the ledger selects.
- A lost node returns when a quorum's probes pass. If it lacks shards that can move, it first waits for the moves, for at most L.

Only a validator's own observation counts. For a model or masked update that is a chunk, checked against the hash table. For a plaintext
update it is the holder's failure to confirm, as before. A parity check is only a hint, but now for every holder that it has not proven,
because a liar could simply refuse to answer.

## Options

| How a shard moves | Verdict |
| --- | --- |
| A mark in `BlobEntry`, and the repairers move marked shards | A new field changes the digest of every stored relocation |
| A mark in the config | Each one makes every node scan all its assignments |
| The votes travel with each read, upload and relocation | Four more checks, and the votes expire during a slow repair |
| **The record changes the holder, without a receipt** | Chosen. The new holder sees a missing file and restores it. No repair code changed. |

The old holder keeps any copy until the new one proves its own, and reads and repairs use that copy. So a wrong move loses nothing.

| Who selects the new holder | Verdict |
| --- | --- |
| The validator that collects the votes | A liar selects a former reader |
| Each validator, by its own probes | A candidate that answers half of them blocks the move for good |
| **The ledger: former readers last, then the fewest departures** | Chosen. The node can be down or full, which is a known issue. |

| The wait | Verdict |
| --- | --- |
| L for every node | Submissions would stop for up to 30 minutes while enough nodes run, against promise 5, unless the early reinstatement stayed |
| **None for a node that has its shards, and at most L otherwise** | Chosen. Each declaration already takes L, and the budget allows 16 returns and then one a day. |

I first let every blob's shard move. One member could then have put a shard that nobody can rebuild on a correct node with each invalid
update. So only models and inputs move, as only they counted before.

## Bounds on liars

A validator checks 4 shards of a node for each member's nodes and 4 for its validator, one at a time. A blob has at most four such moves
for each shard, which also ends the moves of one whose restoration a member blocks.

A spare copy whose blob fails its parity check used to count against nobody, so each invalid update added one: 1.73 GB a day. It now counts
against the blob's sender, up to 64 files. A copy beyond that is deleted if `data_shards` other holders confirm theirs. That loses a blob
only with more than `parity_shards` faulty holders.

| One member's cost in `docs/limits.md`: first day, each later day | Before | Now |
| --- | --- | --- |
| Disk for repaired shards, calculated | 4.81, 1.73 GB | 3.85, 0 GB |
| Ledger, from the simulated member | 68, 33 MB | 82, 26 MB |
| Ledger for relocations, likewise | 20, 20 MB | 34, 34 MB |

## What became weaker

These figures are calculated. Nothing was run with 40 members.

- A liar that discards everything was declared after L. Now it loses about 2.4 shards a minute, or all 189,000 of a year in at least 55 days, and
  keeps getting new ones. It is one of the tolerated holders, and could already avoid a declaration by keeping its models.
- A node with a new disk restores 1.13 TB over its own link, in at least 2.5 hours. It used to declare itself. Its owner still can.
- One member's ledger growth is 116 MB on the first day and 60 MB later, instead of 88 and 53. No wait spreads the first 16 returns, and a `shard_loss` has a quorum's signatures.

## Corrections

[2461](2461-a-second-reading-of-moved-shards.md) disproved five claims of the first version. The rule now differs as follows.

| Claim | Fault | Change |
| --- | --- | --- |
| The wait for moves keeps promise 5 | A node with an empty disk waited although no blob fitted without it | A waiting node probes the active nodes, and returns if no blob fits on those that accept shards |
| A chunk goes only to a reader | It skipped the read barrier and the pacing | It passes the checks of a read, and waits up to 2 s for the audit budget |
| No other member can make a node fail its probes | A `shard_loss` gave a full node a missing shard | Only a missing shard of generation 0 counts, among the node's last 256 missing ones |
| False reports displace no others | Four without a quorum kept every slot for collecting votes | A collection times out after 2 L + 20 s, which also frees the reporter's quota |
| A shard moves after L | A drain reset its timer | A drain or loss pauses it |

Two costs remain. Each four reports without a quorum delay a move by about 2 L. A node that cannot write and lacks only moved shards
stays active: challenges move those of models and inputs, and one of an unused update waits until the node can write.

## Removed code

By the method of [2210](2210-second-reading-of-the-tests.md):

| Commit | Removed | Added |
| --- | --- | --- |
| "Bound the unproven copies of one member's blobs on a node" | 4 | 5 |
| "Move a shard that fails its challenges, instead of its node" | 410 | 307 |

The aim was 550 lines net. The estimate counted the waits and the own declaration in the ledger, which version 3's blocks still need, and which only moved to
`ledger/v3/node_states.py`. It also left out the new record.

## Deleted and changed tests

| Test | Reason |
| --- | --- |
| `test_node_that_withholds_one_repairable_blob_is_declared_lost`, `test_node_that_keeps_only_the_hash_tables_is_declared_lost`, `test_node_that_discards_its_shards_is_caught_by_challenges`, `test_wiped_node_that_cannot_restore_in_time_...` | The same faults. They now require that every affected shard moves and is restored, and that no node is declared. The second also has a node that discards only updates. |
| `test_blobs_whose_repair_one_member_blocks_get_no_node_declared_lost` | It asked the deleted predicate. Now real validators run until four shards have moved. |
| `test_sender_that_confirms_its_shards_but_blocks_the_repair_...` | The shard may have moved, so it counts the store's missing shards instead of that node's. |
| `test_node_that_cannot_rewrite_a_shard_of_an_unused_update_...` | The validators are the declarer. |
| The known issues `test_blobs_that_a_stalled_restoration_has_not_reached_...` and `test_rebuild_that_its_holder_cancels_...` | Impossible. No missing shard declares a node that can write, and nobody asks the repairers. `test_failed_challenges_give_no_vote_against_the_node` is new. |
| The known issue of a shard that exists only for a challenge | Renamed. It still fails. |
| `test_own_state.py`: the deadline of L / 2, the link's rate, the bytes of invalid blobs, preceding the validators, blocked, unreadable and excluded shards | Impossible: the ledger refuses a node's own declaration. `test_node_that_lacks_shards_for_a_day_...` covers them. |
| Its tests of a wrong clock, a late start, and a lying repairer's "unavailable" | `test_lost_node_returns_once_it_lacks_no_shard_or_after_lost_after_seconds`: no clock and no repairer has a say. The third case now returns after L. |
| `tests/unit/storage/test_early_reinstatement.py` | Its two ledger tests are in `test_node_states.py`, for version 3. No validator probes for room any more. The probe of the node itself has a stricter test in `test_storage_monitor.py`. |
| `tests/cluster/test_early_reinstatement.py` | The same checks, without the patch that extended the wait. |
| `test_node_states.py` | Its tests run under version 3, whose rules they describe, and four also under version 4. Two new ones cover version 4's refusals and budget. |
| `test_round_storage.py[node]`, and two tests of `test_repair_rules.py` | Version 4 refuses an own declaration, and has no wait to assert. |
| The simulator's early reinstatement and spare slot, with their five planted bugs | The simulator runs version 4, which refuses early records. It submits those and an own declaration as forged, and has two planted bugs. |
| `find_first_vote_minute`, `test_expiring_votes.py`, `test_probes_before_a_reinstatement_...` | A vote no longer repeats its claim, so they check the signature, and ask for a shard's vote by its name. The minutes are unchanged. |
| `GetRebuildFailure` in `test_access.py` and `tests/adversary` | The request is gone. The adversary has a template for `shard_loss`, and fails if one moves a correct node's shard. |
| `test_daily_costs.py` | The figures above. |
