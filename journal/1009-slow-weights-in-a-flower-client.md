# 1009. A Flower client kept an earlier round's slow weights

**Found by** a model that read the connectors.

**How it showed.** An optimizer that outlived a call still had its copy of the member's own weights, toward which Lookahead moves the received model.

**Cause.** Only the callback moved such copies.

**Fix.** Before an optimizer's first step in a call, the copies in its `state` are set to the adapter. They are recognized as in the callback, by being within a quarter of the weights' norm, so a copy that is farther from the received model stays.

**Test:** `test_slow_weights_of_an_earlier_round_move_to_the_received_weights`.
