# 1566. A float32 task saved an untrained adapter in 16 bits

Revises [1006](1006-untrained-16-bit-adapter.md).

**Found by** a model that tested the client.

**Symptom.** A member loaded the parent in bfloat16, saved it without training, and submitted it. It was certified.

**Cause.** The client compared an adapter with the rounded parent only in a 16-bit task.

**Fix.** It also does so if float16 or bfloat16 represents every value of a float32 adapter. Other adapters are usually told apart by their first tensor.

**Test.** `test_parent_that_was_rounded_to_16_bits_is_refused_in_a_float32_task`.

**Cost.** For such an adapter, the parent is hashed or read once more, and a submission by round number downloads it, as in a 16-bit task.
