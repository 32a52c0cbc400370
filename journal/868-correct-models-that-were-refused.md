# 868. Correct models that the checks refused

**Found by** a model that tested the connectors.

**How it showed.** One member's noise on tied embeddings ended every Flower client. A model 0 with `layer_replication` was refused by every integration.

**Cause.** One parameter had to equal the values of both its names. Replicated layers were looked up under their new numbers.

**Fix.** A tied parameter may hold either name's values. A replicated layer is compared with its source.

**Test:** `test_tied_parameter_may_hold_the_values_of_either_name`, `test_replicated_layers_are_compared_with_their_sources`.
