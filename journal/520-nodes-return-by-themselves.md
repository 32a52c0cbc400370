# 520. A lost node returns by itself

## Problem

In 0.2, leaving service was automatic and returning needed the admin key. A review stopped 8 of 12 nodes for four times `lost_after_seconds` (L): all ran
again, 5 stayed lost, and the next failure stopped submissions. A wiped node was declared after 11 s with 0 of 89 files restored, and stayed lost.
[419](419-a-wiped-node-with-large-shards.md) had excused that in the history checker instead. A node that could not rewrite a shard of an unused update was
never repaired at all, because validators ignore such blobs.

Now a node's own key declares it lost, and reinstates it after a wait that doubles. This entry has the four decisions behind that.

## The ledger had no clock for the wait

| Option | Verdict |
| --- | --- |
| Count periods, as the budgets do | An idle ledger ends one every 20 minutes and a busy one every second, whatever L is |
| The time of the last close | It stops when training does |
| The node states the time | A liar states any |
| Each validator times the wait, and then votes | A restart resets a wait of up to a day, nobody can audit it, and "a week in service" needs a second timer |
| **A quorum signs the change with each signer's time, and the median counts** | Chosen. Close records already do that, and it needs no bound on the skew |

So version 3 has a timed loss record. A node can collect its votes early and backdate its own declaration, but only to its last reinstatement, because
validators sign only the current sequence number. Two reinstatements are therefore still a whole wait apart. That number is the existing
`reinstatement_count`: with the state, it names each change once.

## Which shards count

My first rule was that a node is lost while it lacks any shard whose other holders confirm theirs. On paper, one member defeats it. It certifies an inconsistent
blob, whose holders all confirm, and waits for a disk to fail. That shard never moves, so the node never returns. The node learns of an invalid encoding only
if all repairers say so, and the liar says "unavailable". A lost node also attempted no restoration, so it would not even have asked.

Now a lost node restores in place once its wait has ended, and ignores a blob that no repairer rebuilt and one called invalid. Otherwise it uses the validators' own
rule ([125](125-loss-needs-a-repairable-blob.md)), both to leave and to return, so a shard that it has ignored cannot make it leave again. After a failed write,
one blob with enough sources suffices, since no other member can cause that.

That diagnosis took 0.3 to 0.4 s in six runs, close to the 0.5 s that a test with L = 1 allows. So an update that the aggregators excluded also counts only after a failed write.

## The validators' timer

It added up downtime and restoration. It now runs for one fault: not ready, or one particular shard. I considered pausing the shard's timer during an outage
instead of resetting it. The node would then have to keep its own timer on the disk that it has just lost. With a reset, a correct node always has L / 2
of margin. A liar can alternate its faults, which gains it nothing over [521](521-forgeable-evidence.md)'s last case.

## The floor

| Rule | Fault |
| --- | --- |
| Room for one blob, as in 0.2 | No write tolerance during the waits |
| Also while any one member is down | With 4 members and 10+4, even a healthy store fails this, so a dead node would never be repaired |
| **The same, unless no other member's node is declared, or the declaration uses no spare slot** | Chosen |

The cost: in a small store, a second member's dead node can wait for its owner's command while the first one's is still lost.

## Results

With 8 members, 3+2 and 12 of 16 nodes stopped, the validators declare 8, and each returns unless its owner has retired it. With the defaults in virtual time, a node
that cannot restore declares itself at minute 15 and returns at minute 45; with 113 GB missing it does so at once. Nothing was measured at 40 members here.

## Review

A reader that had not written the code confirmed four faults in virtual time, with the defaults.

| Fault | Before | Now |
| --- | --- | --- |
| A failed fsync stops the node at each restoration, which reset its own timer and the validators' | Ready for one minute in three: no vote in a day | An outage only pauses a shard's timer. The vote comes at minute 91. |
| The missing bytes included invalid blobs, which stay missing after a disk replacement | The next damage caused a declaration at minute 0 | Only shards that could be rebuilt count |
| The node timed its wait by its own clock | A year behind: still lost after a day | The declaration's date is a lower bound of the time. It returns at minute 46. |
| m holders confirm their shards, and refuse them to the repair | The node that lacks one more stays lost | Unchanged |

For the first, a timer on the node's disk would be on the disk that fails. Counting the outages too would be one line less, but again adds up downtime and
restoration. With the pause, a node that is ready for a fraction p of the time is declared after L / p.

The last is m + 1 faults of one blob, as in [125](125-loss-needs-a-repairable-blob.md). If only the node ignored such a blob, the validators would declare it again
after every return. If they ignored each blob that had outlasted a declaration, a liar could declare itself once, and then discard all of its older shards.
