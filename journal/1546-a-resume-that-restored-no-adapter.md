# 1546. A resume that restored no adapter

**Found by** a model that tested the integrations with crashes.

**Symptom.** After a resume within a round, a randomly initialized adapter was trained on and certified.

**Causes.** With `model_init` and `torch.compile`, the callback saved and loaded the constructor's model, which `Trainer.train` replaces.
The callback also assumed that the Trainer had restored the adapter, although PEFT skips missing tensors.

**Fix.** Saving and loading use the Trainer's current model. A checkpoint stores up to 64 elements of the adapter. If the restored ones differ by more than a rounding to 16 bits, the round starts again from its parent.

**Tests.** `test_compiled_model_of_model_init_is_saved_and_resumed`, `test_resume_that_restores_no_adapter_trains_from_the_parent`.

**Cost.** One more optional field in `trainer_state.json`.

**Not compared.** A checkpoint of release 0.2, and a run with a schedule-free optimizer or `allow_unchecked_model`, in which other code changes the adapter between steps.
