# 749. Unrepairable blobs starved a repairable one

**Found by** a model that read the journal and the manual. A model that tested disk faults reproduced it.

**Symptom.** With 150 unrepairable blobs and one paused holder, a node that restarted every 8 s never restored its one repairable shard, nor in 90 s
without restarts. Separately, a shard that had reached the limit of departures showed as pending for ever.

**Cause.** Each attempt waited for the paused holder, as a source and as a repairer, although the other answers had already decided it. A restart
forgot which blobs had been tried. The count of blocked shards knew only the caps.

**Fix.** A rebuild fails as soon as too few sources remain. A restoration skips a repairer that is down once another has answered. The database
records each attempt until it succeeds, so a new process tries the other blobs first. The count of blocked shards includes the limit of departures,
which stays: without it, one member could have its shards moved for ever.

**Test.** `test_rebuild_fails_without_waiting_for_a_source_that_cannot_suffice`, `test_repairer_that_is_down_is_skipped_once_another_has_answered`,
`test_blob_whose_attempt_failed_or_was_interrupted_is_deferred_after_a_restart`,
`test_member_that_has_replaced_many_disks_takes_a_shard_for_which_no_other_has_a_slot`.

**Cost.** Two more database writes for each repair.
