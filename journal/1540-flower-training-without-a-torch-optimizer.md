# 1540. Flower training without a torch optimizer

Revises [1420](1420-flattened-copies-and-master-weights.md). **Found by** a model that fixed the integrations.

**Symptom.** A client loaded the received arrays, and its handwritten optimizer then returned to its own copy of earlier weights. The update was certified, and undid the others' change.

**Cause.** An observed `PeftModel` exempted the client from the second call with shifted weights, although the checks of copies see only torch optimizers.

**Fix.** The exemption now needs a step of a torch optimizer of the adapter's parameters. The second call tests the result, wherever the copy is, and a correct handwritten rule passes it.
The offset now omits the tensors that the update left unchanged. Otherwise a correct client that never loads its frozen `lora_A` would be refused.

**Tests.** `test_flower_client_that_restores_weights_without_a_torch_optimizer_is_refused`, `test_correct_client_without_a_torch_optimizer_is_accepted_after_one_further_call`.

**Cost.** Such a client, also one with master weights, can be called twice in one round of each process, and so shares [1543](1543-no-time-for-a-second-flower-call.md).
It is refused if its training keeps under 10% of a random offset.

**Open.** A handwritten Lookahead keeps half of the offset, and passes: `test_flower_client_that_partly_restores_weights_outside_a_torch_optimizer_is_refused`.
The limit was not raised, because a correct client with a rate of 0.001 and a weight decay of 0.1 also keeps half after 7,000 steps.
Code that restores weights beside a torch optimizer of the adapter gets no second call. As in [1424](1424-an-unchecked-client-after-a-missed-round.md), neither does a result that is nearest to its parent.
