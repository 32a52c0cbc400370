# 1086. The cost of comparing every base weight

A model that tested the fix of journal 990 timed a Flower call of one step on SmolLM2-135M, with one thread of a busy CPU.
Each version ran once, with two or three calls for each load. No GPU was measured.

| Base | Before (s) | After (s) |
| --- | --- | --- |
| bfloat16 | 1.6-2.3 | 5.6-7.0 |
| nf4 | 1.4-1.5 | 16.0-16.7 |
| int8 | 1.3 | 3.5-6.4 |

Each Flower call and each `submit_update` of a `PeftModel` repeats the comparison. We kept that, because a client can merge an adapter
into its base between two calls.
