# 1008. A task with KaSA refused every correct model

**Found by** a model that tested the connectors.

**Cause.** KaSA truncates the base weights at each load, so they differed from the checkpoint.

**Fix.** Model 0 may not use it. An existing task still takes directories.

**Test:** `test_model_with_kasa_is_refused`.
