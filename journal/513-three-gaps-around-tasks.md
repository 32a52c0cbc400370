# A former reader's last round, model 0 by fingerprint, and small tasks

A review of release 0.2 had a failing test for each.

## A round without an update adopts the new keys

A suspended aggregator kept the key of the whole open round, so only the nodes' access checks protected its updates.

Adopting a generation when it commits was the obvious rule. It leaves the time until then uncovered, and the periodic rotation would invalidate the
uploads of a healthy round. Instead, the record that removes a reader marks the keys of each open round without an update as due, which is the state
in which a round can already open. An upload in progress is refused, and the client signs the same fingerprint again. Aggregators needed no change.
A round that has an update keeps its key, because a round has one generation. The cost is one repeated upload for each member that had begun: in the round
simulator, whose deadline of 1 s was fixed, one of six then missed the round. Real validators move the deadline by such a delay, so the simulator now does too.

## Model 0 belongs to its proposal

Aggregators looked for a fingerprint under every proposal, so the public hash worked as a capability. Adding the task's name to the upload does not
suffice: another proposal can take the name of one that was never approved. They now read only the upload for the proposal that created the task, which
is the last one in the block that opened round 0. No format changed, so a proposal that is open during the upgrade keeps its model.

## Small tasks

With `aggregators = "members"`, a task of 3 needs all 3, and the ledger refused to suspend any of them. A tolerance below the consortium's is now a risk.
A paused task may have too few aggregators, and `propose` adds the pause as it adds thresholds. An implicit pause would have needed a second condition
in every client and server, and the approvers would not have seen it. The round ends at that moment, because an aggregator cannot plan one without a
committee. A decided round still needs a rollback in the proposal, since its model counts as disclosed.

The first cluster test then showed that the next round kept the two participants with which it had opened, so the resumed task would have made a model
of two inputs. That round has no update, and now takes the config with which the task regains its committee.
