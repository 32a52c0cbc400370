# 1302. A watch in a read-only home stopped auditing

**Found by** a model that tested the operator's tools.

**Symptom.** Once every validator had moved, a running `audit watch` under the shipped unit signed each round as `incomplete` after 300 s.

**Cause.** Each replay and each of its workers has a new client, which gets the current addresses only from `cache/head`. The unit could not write that file.

**Fix.** Those clients get their creator's addresses as bootstrap addresses. The auditor's two units have a cache directory, so that a restart finds the validators too.

**Test.** `test_watch_that_cannot_write_its_cache_audits_after_every_validator_has_moved`. Its rounds are too small for workers, and no test runs the units.
