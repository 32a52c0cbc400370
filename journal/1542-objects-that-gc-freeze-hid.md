# 1542. Objects that gc.freeze hid

**Found by** a model that read the integrations.

**Symptom.** After `gc.freeze()`, a Flower client's Lookahead kept its earlier slow weights, and its update was certified.

**Cause.** `gc.get_referrers` omits the permanent generation. The searches for a `Trainer` and for a `PeftModel` use the same function.

**Fix.** `find_instances` calls `gc.unfreeze()` first. It does not freeze again, which would keep every model that is alive at that time from being collected.

**Test.** `test_wrapper_is_found_after_gc_freeze`.

**Cost.** The script loses the effect of its `gc.freeze()`: full collections take longer, and forked workers can copy more pages.
