# 932. Fewer parity shards needed no RISK line while slots were missing

**Found by** a model that read the governance rules.

**Symptom.** While lost nodes kept the code from fitting, a proposal lowered `parity_shards` without `--accept-risks`. New blobs kept the weaker code after the nodes had returned.

**Cause.** The new code was compared with what the old one had on the remaining nodes.

**Fix.** Fewer parity shards are always a risk.

**Test.** `test_smaller_code_ends_the_round_that_lost_nodes_have_halted`.

**Cost.** That proposal needs `--accept-risks`.
