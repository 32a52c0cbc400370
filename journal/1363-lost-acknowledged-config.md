# 1363. Nothing could be acknowledged after the loss of the acknowledged config

**Found by** a model that tested the operator's tools, from the code.

**Symptom.** After the validators had lost the block of the acknowledged config, the change detectors stayed unknown, and so `doctor --acknowledge` refused forever.

**Cause.** The observer waited for a config that no validator had.

**Fix.** If a quorum lacks it, the baseline is the genesis. That only reports more.

**Test.** `test_acknowledged_config_that_the_validators_have_lost_can_be_replaced`.

**Cost.** Every earlier change is reported again. A loss of blocks that keeps the config is not detected here, so the runbook asks for a new acknowledgement.
