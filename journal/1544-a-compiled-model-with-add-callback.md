# 1544. A compiled model with add_callback

**Found by** a model that tested the integrations.

**Symptom.** With a model from `torch.compile` and `Trainer.add_callback`, checkpoints had no tensor of the adapter, and a resume raised `ValueError`.

**Cause.** The Trainer does not recognize a compiled `PeftModel`. The callback replaced its saving and loading only in `on_init_end`, which a callback that is added later does not get.

**Fix.** `on_train_begin` replaces them too. Test: `test_checkpoint_of_a_compiled_model_with_add_callback_has_the_adapter`.

**Cost.** None.

**Open.** The Trainer loads a checkpoint before it sends such a callback any event, so the resuming script must pass the callback to the constructor.
The expected failure is `test_trainer_of_a_compiled_model_resumes_with_add_callback`.
