# 1003. An evaluation after a schedule-free run replaced the final model

**Found by** a model that tested the connectors.

**How it showed.** `train(); evaluate(); save_model()` saved other weights than the last global model.

**Cause.** The optimizer's copy of the weights kept its offset at the end, and `evaluate` moves the adapter along it.

**Fix.** The end of the training sets each copy to the global model.

**Test:** `test_schedule_free_optimizer_trains_from_each_parent`.
