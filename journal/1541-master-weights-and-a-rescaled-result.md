# 1541. Master weights and a rescaled result

**Found by** a model that tested the fix of [1420](1420-flattened-copies-and-master-weights.md).

**Symptom.** A Flower client that kept its master weights of an earlier round was certified if it rescaled the adapter after training.

**Cause.** Master weights were recognized only if they equaled the adapter at the end of the call.

**Fix.** They are also compared before their optimizer's second step. Those that never equal the adapter get the second call of [1540](1540-flower-training-without-a-torch-optimizer.md).

**Tests.** `test_master_weights_are_refused_although_the_client_rescales_its_result`, and the case `RescaledMasterWeights` in `tests/integrations/test_optimizer_copies.py`.

**Cost.** One more comparison in each call, for an optimizer of other tensors with the adapter's shapes.
