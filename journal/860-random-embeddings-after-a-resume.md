# 860. Random embeddings after a resume

**Found by** a model that tested the connectors.

**How it showed.** A model 0 with added tokens has the frozen embeddings in its spec. Offline, PEFT leaves them out of checkpoints, so a trainer that resumed within a round certified its new process's random rows, which moved the global model for every member.

**Cause.** The callback trusted a checkpoint of the current round to restore the whole spec.

**Fix.** On such a resume it loads the round's start tensors, and puts back only the adapter's own parameters. Training refuses a change of any other tensor, so the result is exact. A digest of the adapter in the checkpoint would have discarded the round's training instead.

**Test:** `test_resume_restores_the_frozen_embeddings_that_the_checkpoint_lacks`.
