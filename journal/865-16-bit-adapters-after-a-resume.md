# 865. 16-bit adapters after a resume

**Found by** a model that tested the connectors.

**How it showed.** After a resume, the rounding of the parent to bfloat16 was certified as training, at 5 times the trained change. A 16-bit task could not resume at all.

**Cause.** A resume makes PEFT convert the adapter to float32, and the callback went by the dtype at the round's end.

**Fix.** The checkpoint has the dtypes of the round's load. A resumed trainer of a 16-bit task rounds its update. Converting the parameters back would have broken DDP's buckets and the optimizer's state.

**Test:** `test_resume_does_not_submit_the_rounding_of_a_16_bit_adapter`, `test_trainer_of_a_16_bit_task_resumes`.
