# Tests of the replaced aggregator

The partitioned aggregator has no heartbeats, shared upload, worker processes or read limiter. Their tests could not stay, and deleting
them would have dropped the faults that they covered. [Entry 203](203-second-reading-of-replaced-tests.md) checks this list.

| Fault | Removed or changed test | Replacement |
| --- | --- | --- |
| An active aggregator is silent | `test_only_the_first_standby_replaces_an_aggregator_whose_reports_stop`, `test_further_announcements_do_not_postpone_a_missing_first_report` | `test_only_as_many_standbys_compute_as_machines_are_down`, with 1 and 2 down |
| A standby works without need | `test_an_aggregator_that_has_finished_is_not_replaced`, `test_later_aggregators_get_a_last_report_after_the_last_job` | The same, with none down |
| Two aggregators claim progress and attest nothing | `test_standbys_take_over_from_aggregators_that_stay_busy` | `test_standbys_take_over_from_two_aggregators_with_false_or_missing_reports`: `stop_after_measuring` and three more behaviors, also two rounds each |
| Two of the only three signers obstruct the model's storage | `test_model_is_stored_although_two_of_its_signers_do_not_upload` | `test_model_is_stored_although_two_of_its_three_signers_obstruct_it`: `stall_chunks` for `ignore_store_requests`, `corrupt_chunks` for `forge_receipts`, and `abuse_permits`. It then reads the model with every aggregator killed. |
| A worker is killed or paused | The `kill_worker` and `worker` cases | `test_round_survives_a_fault_before_or_after_its_decision`: three faults of the process at three steps |
| Reads exceed their memory | `test_concurrent_reads_are_bounded_by_their_bytes` | The same name, on `InputTable`. The minimum is now one read, not two. |
| A stalled read blocks the others | `test_stalled_read_releases_its_permit_exactly_once` | `test_stalled_announcements_hold_up_no_certified_update`, `test_failing_read_lets_the_other_inputs_go_first`, `test_stalled_read_lets_one_more_start` |
| False reports cause reads | `test_false_reports_cause_a_few_reads_and_only_in_a_stalled_round` | The same name, durations and bounds, on `Coordinator` |
| A message hides a cancellation | `test_cancellation_is_not_lost_when_an_attestation_arrives_with_it` | `test_cancellation_is_not_lost_when_a_report_arrives_with_it` |
| The holders of an announced update stall | `test_announced_update_whose_holders_stop_answering_does_not_hold_up_the_round` stalled the second read, which no longer exists | It stalls the first read on every aggregator. `test_round_ends_although_the_read_of_an_announced_update_never_does` shows that no timeout is needed. |
| Two aggregators attest a wrong outcome | `test_two_colluding_aggregators_certify_nothing_and_leave_evidence` killed the third correct one | It holds that one before its manifest, so that the round is decided. The assertions are unchanged. |

`omit_input` and `include_revoked_input` now sign their wrong manifest themselves, because the real code attests only the ledger's
decision. A signature of a wrong decision alone is no evidence: a correct aggregator signs a candidate before the close.

That test failed once with `attest_wrong_model`, because the round had ended while the third correct aggregator was held. The behavior
was too weak: it attested wrong slices, and then signed the manifest of the agreed, correct ones. It now signs no such manifest.

The cluster tests of members and aggregators used payloads of one to a few stripes, and now use 7 to 19 slices. They stop a round at a step with
`hold_jobs` instead of waiting for a debug message.
