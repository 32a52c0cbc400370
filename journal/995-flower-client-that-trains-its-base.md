# 995. A Flower client that also trained base weights

**Found by** a model that tested the connectors.

**How it showed.** A client that unfroze `lm_head` and built its model in each call was included in every round.

**Cause.** The base was checked only before the training.

**Fix.** Each base parameter that requires a gradient, and each running statistic, must have the same checksum after the call as at the first forward pass.

**Test:** `test_client_that_also_trains_a_base_weight_is_refused`.

**Cost.** Two sums over those tensors, of which a correct client usually has none.
