# 997. A Flower client submitted its parent's rounding

**Found by** a model that read the connectors.

**How it showed.** With a 16-bit adapter and a float32 spec, an untrained tensor differed from the parent's, so each round undid the global model's small changes.

**Cause.** Only the callback removed the rounding of the load.

**Fix.** A returned tensor that equals the checked model's gets the same correction. One that a mod has changed stays as it is.

**Test:** `test_16_bit_adapter_does_not_submit_the_rounding_of_its_parent`.
