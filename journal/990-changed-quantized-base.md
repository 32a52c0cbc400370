# 990. A quantized base that was changed in memory

Revises [874](874-wrong-training-that-stays-accepted.md).

**Found by** a model that tested the trainers.

**How it showed.** Training on a 4-bit or 8-bit base with a merged adapter was certified. While writing the test, a model found that a checkpoint which bitsandbytes had saved crashed the check with `NotImplementedError`.

**Cause.** The check skipped quantized weights. It also reversed every conversion of the load, and the one that reads a quantized checkpoint has no inverse.

**Fix.** A weight of bitsandbytes is dequantized, and each element must be as near to the checkpoint's as after a load: for 4 bits as the same quantizer puts it, and for 8 bits within half a step. Any other quantization, and a quantized base under OLoRA, is refused without `allow_unchecked_model`. Conversions without an inverse are left out.

**Tests.** `test_quantized_base_is_accepted_until_an_adapter_is_merged`, `test_unknown_quantization_is_refused_by_default`. They ran only with the CPU kernels.

**Cost.** Each check quantizes a 4-bit base again. Users of GPTQ, AWQ, HQQ, torchao and 8-bit floats must pass the option.
