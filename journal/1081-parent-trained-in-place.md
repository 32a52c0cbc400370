# 1081. A 16-bit update that was trained in place was refused as untrained

**Found by** a model that tested the check for a rounded parent.

**How it showed.** A loop changed `Model.tensors`, and submitted their float16 values with that model as the parent. Every round refused it.

**Cause.** The check took the caller's writable tensors for the parent's values.

**Fix.** The check reads `Model.payload`, and only if that still has the model's fingerprint. Otherwise the client downloads the parent.

**Test:** `test_changed_model_tensors_do_not_count_as_the_16_bit_parent`.

**Cost.** A 16-bit submission hashes its parent, and downloads it after a change in place.
