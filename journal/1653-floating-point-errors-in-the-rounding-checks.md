# 1653. Floating-point errors in the rounding checks

Revises [1566](1566-rounded-parent-in-a-float32-task.md). **Found by** a model that tested that fix.

**Symptom.** Under `np.seterr(all="raise")`, `submit_update` raised `FloatingPointError` for an update with a value below 6e-5.

**Cause.** The casts to 16 bits that detect an untrained adapter underflow, and only overflows were ignored.

**Fix.** These casts ignore every floating-point error, in the client and in the integrations.

**Test.** `test_rounding_raises_no_floating_point_error`.

**Cost.** None.
