# An open proposal undid later decisions

**Found by** three models that tested governance, the operator's tools and the ledger of release 0.2.

**Symptom.** One late approval of a duplicate restored a stolen admin key, ended a second suspension, annulled a genuine revocation, or abandoned correct
models. `--set data_shards` carried the `parity_shards` of its time, a new task its readers, and a newcomer the common weight. Two open removals left a
threshold of 5 of 5.

**Cause.** No proposal named the state for which it was drafted.

**Fix.** From version 3, each execution stores the names of the values that it changed. A proposal is refused if it would change one that another has
changed since its draft, if a value that `propose` copies has changed, or if it follows a rollback or annulment that it did not know. A threshold is
exempt while the result still fits the count. An organization's own edits are not recorded, so a thief cannot outdate the replacement of its key.

| Option | Result |
| --- | --- |
| Each change carries the expected old value | A member that is suspended, reinstated and suspended again has the expected state. |
| Any execution closes every open proposal | 27 approvals are lost for an unrelated change. |
| Close the conflicting ones | `State` has only their digests, and a replay without history must reach the same state. |
| Refuse at each approval, from history rows | Chosen. A replay without history skips a rule that only refuses. |

The first 8 bytes of the nonce are the record count at the draft, so an execution between the draft and its record counts too, and no format changed.
The upgrade outdates every open proposal ([875](875-proposals-across-the-upgrade.md)).

At first, an admission also outdated a new task of every trainer. Two seeds of the simulator then never got their second task. The list undoes nothing, and
the newcomer can be added, so that rule was dropped.

A single rollback still abandons the models that are certified while it is open. That is its purpose after a poisoned update, and a later one restores them.

**Test.** `tests/unit/ledger/test_proposal_conflicts.py`, and `tests/cluster/test_outdated_proposals.py` for the commands.

**Cost.** Of two open proposals about the same value, the second must be made again. `propose` has one more read barrier, and a status one more query.
