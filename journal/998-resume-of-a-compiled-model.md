# 998. A Trainer could not resume a compiled model

Revises [874](874-wrong-training-that-stays-accepted.md).

**Found by** a model that tested the trainers.

**How it showed.** The resume failed with "Can't find a checkpoint index".

**Cause.** Transformers saves only the adapter of a compiled `PeftModel`, but loads it as a whole model.

**Fix.** A callback that the constructor receives loads the adapter for that Trainer. PEFT's own loader would skip every tensor, because the saved names have the wrapper's prefix.

**Test:** `test_trainer_of_a_compiled_model_resumes`.
