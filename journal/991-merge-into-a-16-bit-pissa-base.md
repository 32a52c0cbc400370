# 991. A small adapter merged into a 16-bit PiSSA or OLoRA base

Revises [861](861-base-weights-that-two-loads-rewrote.md).

**Found by** a model that tested the trainers.

**How it showed.** A merged change below a tenth of what a load subtracts was accepted.

**Cause.** That tolerance covered a script that converts its model after the rewrite, whose components are those of another dtype.

**Fix.** The check tries each of the three dtypes for the load, allows each element its own rounding, and has float32's tolerance for the remainder.

**Tests.** `test_16_bit_base_with_a_small_merged_adapter_is_refused`, and `test_rewritten_base_is_accepted_after_any_conversion` for correct scripts.

**Cost.** Up to three decompositions of a layer, if the script converts its model.
