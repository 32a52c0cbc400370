# 1651. A preempted layer-wise optimizer

Revises [1546](1546-a-resume-that-restored-no-adapter.md). **Found by** a model that tested that fix.

**Symptom.** A resume discarded a correct checkpoint of `enable_jit_checkpoint` if the optimizer ran in the backward pass.

**Cause.** The Trainer saved between that pass and `on_optimizer_step`, so the checkpoint had the new adapter and the previous step's sample of it.

**Fix.** The callback takes the sample again directly before such a checkpoint.

**Test.** `test_resume_keeps_a_checkpoint_from_after_a_layerwise_optimizers_backward_pass`.

**Cost.** None.
