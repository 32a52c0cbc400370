# 993. A mapping that was trained with another `lora_alpha`

Revises [874](874-wrong-training-that-stays-accepted.md).

**Found by** a model that tested the trainers.

**How it showed.** A script passed copies of its `PeftModel`'s tensors, which had 8 times the spec's alpha, and they were certified.

**Cause.** A mapping has no config.

**Fix.** If PEFT is imported, `submit_update` looks for the live adapters that have exactly those values, and refuses the mapping unless one has the spec's config.

**What remains.** A mapping whose model is gone or in another process, or whose values the script has changed. The same bytes are a correct update of a script that scales its gradients, so no check of them exists. Requiring a config with every mapping was considered and not built: it breaks each program that passes one, and a caller without a `LoraConfig` would copy the spec's.

**Tests.** `test_mapping_from_a_model_with_another_alpha_is_refused`; the expected failure `test_mapping_that_was_trained_elsewhere_with_another_alpha_is_refused`.

**Cost.** One pass of the garbage collector over the process's objects for each such call.
