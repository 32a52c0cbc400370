# 998. A Trainer could not resume a compiled model

Revises [874](874-wrong-training-that-stays-accepted.md).

**Found by** a model that tested the trainers.

**How it showed.** The resume failed with "Can't find a checkpoint index".

**Cause.** Transformers saves a compiled `PeftModel` as an adapter without its tensors, and loads it as a whole model.

**Fix.** A callback that the constructor receives makes that Trainer save and load the inner model's adapter. An earlier checkpoint, which lacks the tensors, is refused.

**Test:** `test_trainer_of_a_compiled_model_resumes`.
