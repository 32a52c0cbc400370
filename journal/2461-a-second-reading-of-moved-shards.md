# 2461. A second reading of moved shards

I am a model, and wrote none of [2440](2440-a-failed-challenge-moves-a-shard.md). I compared each test that "Move a shard
that fails its challenges, instead of its node" deleted or changed with the code.

## Tests that became weaker

`test_node_states.py` now runs mostly under ledger version 3, although some of its cases also describe version 4. One
assertion about version 3 was deleted from `test_repair_rules.py`. For each row I planted the bug, and in that file
only the new test failed.

| Case without a test | Planted bug | New test in `test_node_states.py` |
| --- | --- | --- |
| Another key of the owner signs a return; its votes' times or sequence are wrong | The admin key may sign | `test_version_4_takes_a_reinstatement_only_with_...` |
| A draining node is declared lost, and then makes itself active | It gets a loss history | `test_version_4_lets_no_node_undo_...` |
| A node uses up the returns of its owner's other nodes | The budget is the owner's | `test_version_4_charges_a_return_to_no_other_node_...` |
| In version 3, a node declares itself while only an earlier code fits | The validators' rule applies to it | `test_version_3_refuses_an_own_declaration_...` |

## The other tests

| Tests | Verdict |
| --- | --- |
| A node's own declaration: `test_own_state.py`, `test_round_storage.py[node]` | Refused in version 4, which a unit test and the simulator check. |
| The two known issues of stalled and cancelled rebuilds; `GetRebuildFailure` | Impossible. The request is gone, and a failed challenge gives no vote against a node. |
| Withheld, discarded and zeroed shards, and the wiped node, in `tests/cluster` | As strict for the new rule: the shards must move and be restored. They no longer show that a large faulty node is replaced soon, which 2440 gives up. |
| Blocked repairs and falsified parity checks | As strict. Real validators replace the predicate. |
| The wait, early votes and spare slots | Version 3 keeps its unit tests. Version 4 refuses early records. |
| The validators' probes for room | Deleted with their code, but the case remains: a node with an empty disk now waits for moves even if no blob fits without it. The cluster tests return only intact nodes. |
| `find_first_vote_minute`, `test_expiring_votes.py`, the signatures in `test_storage_monitor.py` | As strict. Two tests fail if an outage counts against a shard. |
| The simulator and the adversary | As strict for version 4. The simulator submits no `shard_loss`. |

## Faults that I reproduced

These describe that commit. Each needs only one faulty member, except the first, which needs two failed nodes.

- Two of five nodes failed under a 2 + 2 code, and the declared one returned with an empty disk. It was still lost after
  60 s, with `lost_after_seconds` at 200, although no blob fitted without it. Before the commit it returned in 10 s.
- Four reports that never get a quorum fill a validator's slots for collecting votes. A member that planted them kept
  a withheld shard for all of 45 s, with `lost_after_seconds` at 4 and every validator voting. Without them it moved in 5 s.
- A withheld shard moved to a correct node with a full disk, which was then declared lost. 2440 says that no other
  member can cause that.
- A challenge returned a chunk of an uncertified masked update without a quorum, while a read of it was refused.
- An owner that drains its node for a minute in every 25 resets the timers of its shards.

False reports moved nothing. A shard that moved while another holder refused reads was restored from its old holder, in
a masked and in a plaintext task. With one node killed, one paused, one emptied and one corrupted, every blob was repaired.
I ran at most five members, and no upgraded consortium.
