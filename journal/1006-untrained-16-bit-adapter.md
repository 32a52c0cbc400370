# 1006. A 16-bit task saved an untrained adapter

Revises [765](765-untrained-adapter.md).

**Found by** a model that tested the client.

**How it showed.** From round 2 on, a loaded and unchanged adapter was included with its full weight.

**Cause.** The check compared float32 fingerprints, and loading rounds the parent.

**Fix.** The adapter is also compared with the rounded parent.

**Test:** `test_rounded_parent_is_refused_in_a_16_bit_task`.

**Cost.** In a 16-bit task, a submission by round number downloads the parent. One that passes the parent does not.
