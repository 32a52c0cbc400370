# 1088. A compiled model with `load_best_model_at_end` crashed after its last round

**Found by** a model that tested the fix of journal 998.

**How it showed.** `FileNotFoundError` for `pytorch_model.bin`.

**Cause.** The Trainer takes a compiled `PeftModel` for a whole model, also when it loads the best checkpoint.

**Fix.** The callback replaces that private method too.

**Test:** `test_trainer_of_a_compiled_model_loads_its_best_checkpoint`.
