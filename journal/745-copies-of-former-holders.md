# 745. Spare copies were ignored

**Found by** a model that read the journal and the manual. A model that tested disk faults reproduced it.

**Symptom.** A blob stayed unreadable and unrepaired although running nodes had `data_shards` of its shards, one of them on a former holder.

**Cause.** Readers and repairers asked only the current holders, and a former holder refused a repairer.

**Fix.** Once too few holders remain, a read asks each of the entry's `former_holders` for each moved shard. A former holder authorizes a repair by
the entry that it keeps with its copy. A copy from a move that never committed is on no list, and still needs the runbook.

**Test.** `test_copy_on_a_former_holder_is_read_and_restores_the_blob`.

**Cost.** The read of an unreadable blob fails later, by the timeout of a former holder that is silent.
