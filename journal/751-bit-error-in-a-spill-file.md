# 751. A bit error in a spill file ended the aggregator

**Found by** a model that tested disk faults.

**Symptom.** The process exited with `InvalidTag`.

**Cause.** Nothing handled a failed decryption of a spilled slice. A read error would have been retried for ever.

**Fix.** Both make the aggregator start that round again with an empty workspace, as after a restart. Other tasks continue. The error is no
`FedvaultError`, so it never counts against the update.

**Test.** `test_aggregators_read_a_round_again_after_a_bit_error_in_their_spill_files`.

**Cost.** The aggregator reads the round's updates again.
