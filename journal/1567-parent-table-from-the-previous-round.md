# 1567. A round stalled without the parent's holders, although the aggregators had the parent

**Found by** a model that tested the core.

**Symptom.** With all holders of model 1 down, round 2 closed and got no model. Promise 5 needs the parent only in a correct aggregator of each committee.

**Cause.** An aggregator kept its slices of the model, but fetched the hash table that verifies them from the holders. Its peers had no other source either.

**Fix.** The previous round's table is passed on with the slices, and used if it matches the certified shard root. A machine that lacks it gets it from a peer, as before.

**Test.** `test_round_ends_while_every_holder_of_the_parent_is_down`.

**Cost.** None. Only the previous round's model is kept, so after a round without a model, the parent still has to come from its holders.
