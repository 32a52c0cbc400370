# 1652. The parent's hash table in disjoint committees

Continues [1567](1567-parent-table-from-the-previous-round.md). **Found by** a model that tested that fix.

**Symptom.** With `aggregator_machines = 2`, a round still got no model while all holders of its parent were down.

**Cause.** Only the first committee assembles a model's hash table. A machine asked only its own committee, which had no machine of the first.

**Fix.** If the parent's holders fail, a machine also asks the first committee. The table is verified against the certified shard root, as before.

**Test.** `test_round_of_disjoint_committees_ends_while_every_holder_of_the_parent_is_down`.

**Cost.** In that case, a request for a stripe can go to a machine that lacks it, and is then sent to another.
