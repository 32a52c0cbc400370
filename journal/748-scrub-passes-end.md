# 748. The scrub did not return to old shards

**Found by** a model that tested disk faults.

**Symptom.** While shards arrived faster than the scrub read them, a corrupt old shard stayed undetected.

**Cause.** Each new shard added a pause to the running pass.

**Fix.** A blob that was certified during the pass is verified without a pause. Skipping it instead would have left it unverified for up to two
passes.

**Test.** `test_pass_ends_while_shards_arrive_faster_than_the_scrub_reads`.

**Cost.** A pass ends with a burst of reads, which yields to rounds.
