# 1631. Loss votes from separate outages add up

**Found by** a model that read the validators' storage monitor, and reproduced with real monitors in virtual time.

**Symptom.** Two of four validators are each cut off from a correct node for `lost_after_seconds`, on different days. A lying validator keeps their votes, adds its own, and can then declare the node lost. Shorter outages give no vote. The node's shards are rebuilt elsewhere, and it reinstates itself after its wait.

**Cause.** A `LossClaim` changes only with the epoch and with a reinstatement.

**Why it stays open.** These options were considered, and none was implemented:

| Option | Result |
| --- | --- |
| Bound the spread of the votes' times | A collector takes the first quorum, so one false time or skewed clock would block every declaration. It is also a new ledger rule. |
| Add the ledger's period to the claim | A new signed format, and a collection fails at each period's end |
| A validator refuses a block with old votes | A block's validity would depend on a clock |

**Test.** `test_loss_votes_from_separate_outages_get_no_node_declared_lost`, an expected failure.
