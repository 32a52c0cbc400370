# Tests of the removed transfer mechanisms

One scheduler and the relays replaced the hedge timer, the send queue and the mirrors. Each old test was rewritten for the fault that it
covered. The unit tests now run on an event loop with a virtual clock, so they use the product's own timeouts.

## Bugs that this found

| Test | Before the fix | Cause |
| --- | --- | --- |
| `test_second_hedge_asks_all_remaining_holders` | Requests `[10], [11], [12], [13]` | Each of four silent holders cost one timeout. Now a late hedge requests all other parts |
| `test_silent_region_costs_one_hedge_and_none_in_the_next_upload` | `[4, 1] == [4, 0]`, in 7 of 8 cases | Only the silent nodes were remembered, not their region |
| `test_aggregators_ask_each_holder_for_the_same_shard` | `assert 14 == 0` | Each aggregator assigned shard indexes by its own round trips, so a holder pulled several shards. A repair test showed it first, as two files on one node |
| `test_requests_of_all_aggregators_share_one_pull` | `[3, 3, 1] == [1, 1, 1]` | A holder tried every permit at a stalling aggregator before it asked the standby |
| `test_relay_that_restarts_after_the_decision_serves_its_slices` | `not_found` | A relay looked at the ledger only after a new block |
| `test_slow_repair_reads_do_not_block_the_round` | The round's transfer did not start | Repair reads filled the window of the scheduler that they shared with it. A priority does not preempt |

## Replacements

| Removed or changed | Now | Difference |
| --- | --- | --- |
| `test_timeout_shrinks_as_transfers_complete` | `test_silent_node_is_replaced_after_a_time_that_follows_the_other_transfers` | **Weaker bound.** With 12 of 14 done after 2 s, the old timer hedged at 2.9 s. The scheduler's constants give 4.5 s |
| `test_few_shards_are_sent_at_a_time_and_the_most_distant_first` | Same name, in `test_shard_writer.py` | 2 to 7 at a time instead of exactly 5. No variant for loopback |
| `test_silent_nodes_do_not_block_the_others`, `test_small_shards_are_not_queued` | Same names, in `test_shard_writer.py` | The upload must also end with valid receipts |
| `test_first_hedge_asks_one_holder_for_each_late_one`, `test_second_hedge_asks_all_remaining_holders` | Same names | They compare every request |
| `test_update_avoids_the_hosts_of_active_aggregators` | `test_update_avoids_the_hosts_of_aggregators` | Every aggregator is active in some partition |
| `test_holders_are_not_asked_while_the_mirror_answers` | `test_aggregators_are_not_asked_while_the_relays_answer` | |
| `test_holders_replace_a_mirror_of_more_than_the_parity_shards` | `test_second_relay_replaces_a_faulty_one`, `test_aggregators_replace_relays_that_are_all_faulty` | Also wrong bytes. They count reads from aggregators, not hedges |
| `test_region_mirrors_enough_shards_of_each_window_in_equal_shares` | `test_relays_send_every_slice_to_every_receiver_in_equal_shares` | |
| `test_regions_spread_their_reads_over_all_holders` | `test_relays_spread_their_reads_over_all_aggregators` | |
| `test_region_with_too_few_members_has_no_mirrors` | `test_few_members_or_a_small_model_have_no_relays` | **No counterpart** of a mirror's limit of 128 MB: a relay's share has none |
| `test_mirrors_fetch_once_for_all_members` | `test_relay_fetches_each_slice_once_for_all_members`, `test_member_reads_from_relays_and_returns_only_after_the_certification` | No patched threshold |
| `test_read_survives_a_failed_mirror` | `test_read_survives_a_failed_relay`, `test_read_survives_a_stalling_relay` | No holder may be read. That a failed peer is remembered moved to `test_next_read_avoids_the_silent_holders` |
| `test_wrong_bytes_from_a_mirror_are_never_returned` | `test_wrong_bytes_from_a_relay_are_never_returned` | No holder may be read |
| `test_mirror_serves_only_its_pieces_of_the_newest_model_to_members` | `test_relay_serves_only_its_slices_of_the_newest_model`, `test_reads_of_a_new_model_need_their_role` | Auditors may use relays |
| The model case of `test_invalid_uploads_get_no_receipt_and_leave_no_file` | `test_invalid_pulls_read_nothing_and_leave_no_file` | Six more cases |
| `test_model_is_served_only_once_certified` | Same name for holders; `test_nothing_of_a_model_is_served_before_the_decision` | |
| `test_requests_need_their_role`, `test_server_keys_read_only_the_model_of_the_current_round` | Same names | A storage key gets no model from a holder. `RoundReport` replaces three messages |
| `test_model_read_without_chunk_hashes_detects_wrong_bytes` | `test_model_read_detects_wrong_bytes` | The name |
| `test_next_phase_ends_the_previous_one_but_not_local_traffic` | `test_work_waits_for_a_closed_round_and_resumes_after_its_traffic` | See journal/195 |
| `test_read_window.py` | `test_slow_repair_reads_do_not_block_the_round`, `test_each_class_gets_its_share_however_many_requests_wait` | Requests have one size, so nothing adapts |

## Not fixed

A member that has the model's table falls back to the holders only when every source of a slice has failed. If they all stall, that takes
their timeouts of over 20 s. It needs more than two faulty aggregators, or a partition during the download.
