# 1617. The participants approve by name a member whose keys only the validators saw

A gap in [1521](1521-new-readers-with-replaced-keys.md).

**Found by** a model that reviewed that fix.

**Symptom.** The validators admitted a member that read nothing, from a public file with their own keys. The participants later approved it as an aggregator, and saw neither a key nor a risk.

**Cause.** An admission is not recorded as a key replacement.

**Open.** Recording each member's admission was implemented, and refused the attack. It also required `--accept-risks` for members whose admission the participants had approved, which failed three tests of
ordinary proposals. An exact rule needs a row for each task that approved the admission, and a meaning for the tasks created since. That was not implemented.

**Test.** `test_new_aggregator_has_no_key_that_only_the_validators_saw_at_its_admission`, which is expected to fail.
