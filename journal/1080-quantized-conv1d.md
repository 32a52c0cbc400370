# 1080. An unchanged GPT-2 base in 4 or 8 bits was refused

**Found by** a model that tested the fix of journal 990.

**How it showed.** QLoRA on GPT-2 failed with "differs from the pinned checkpoint", also with `allow_unchecked_model`.

**Cause.** Transformers transposes the weight of a `Conv1D` before it quantizes it. The comparison did not.

**Fix.** The comparison transposes it too, unless the checkpoint is already quantized.

**Test:** `test_quantized_conv1d_is_accepted_until_an_adapter_is_merged`.
