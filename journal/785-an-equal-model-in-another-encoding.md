# 785. An equal model in another encoding

**Found by** a model that trained through the integrations.

**Symptom.** `model verify` said that a script's own `save_pretrained` output "is not model 30", although every tensor was equal.

**Cause.** The command compares the file's bytes, and PEFT writes another safetensors header.

**Fix.** The check still fails, because the file is not the certified one. After a mismatch it converts the tensors to the canonical payload, and says if only the encoding differs.

**Test.** `test_equal_tensors_in_another_encoding_are_not_called_another_model`. **Cost.** A second read of a file that fails.
