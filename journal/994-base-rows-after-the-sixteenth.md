# 994. A base that differed only after a tensor's 16th row

**Found by** a model that tested the connectors.

**How it showed.** A base with other embeddings for some tokens was accepted, and its training was included.

**Cause.** Only the first 16 rows were compared.

**Fix.** Every element is compared, in chunks. Under FSDP, that is every element of rank 0.

**Test:** `test_change_of_the_last_element_of_each_frozen_parameter_is_refused`.

**Cost.** Each check reads the whole checkpoint: once for a `Trainer`, and in each call for Flower and `submit_update`. It was not timed for a large model.
