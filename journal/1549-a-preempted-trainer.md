# 1549. A preempted Trainer

**Found by** a model that tested the integrations with signals.

**Symptom.** With `enable_jit_checkpoint`, `SIGTERM` certified the few steps that the round had so far, and the process waited for the round's end instead of exiting.

**Cause.** The Trainer stops through `should_training_stop`, which the callback takes for an early stop whose steps form a round.

**Fix.** Once the Trainer saves such a checkpoint, the callback submits nothing in that run. The resume continues the round.

**Test.** `test_preempted_trainer_submits_its_round_after_the_resume`.

**Cost.** A preempted run ends with its local weights in the model, and misses the round unless it is resumed in time.
