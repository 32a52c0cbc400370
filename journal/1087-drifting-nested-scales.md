# 1087. QLoRA with double quantization was refused after an evaluation on a CPU

**Found by** a model that tested the fix of journal 990.

**How it showed.** The first Flower `fit` after `evaluate` failed with "differs from the pinned checkpoint". The tester also saw that
`llm_int8_has_fp16_weight` was refused as not comparable.

**Cause.** On some CPUs, an inference converts a 4-bit weight to another layout, and `state_dict` converts it back. That quantizes the nested
scales again, with loss. An 8-bit layer's float weight had no comparison.

**Fix.** After such a conversion, each block is compared at its original scale. The float weight is compared directly.

**Tests:** `test_requantized_scales_are_accepted_until_the_base_changes` (51 conversions) and `test_8_bit_layer_with_a_float_weight_is_compared`.

**Cost.** In a converted weight, the check misses a change that keeps every code, and moves no scale by over 1/8 of the largest.
