# 1089. An integer parameter counted as an unknown quantization

**Found by** a model that read the fix of journal 990.

**How it showed.** A base with an index or a mask as `nn.Parameter` needed `allow_unchecked_model`.

**Cause.** The check took every parameter without a float dtype for a quantized weight.

**Fix.** An int64 or bool parameter passes if it equals the checkpoint's tensor. Narrower integers still need the option, because quantizers use them.

**Test:** `test_index_or_mask_parameter_is_accepted_while_it_equals_the_checkpoint`.
