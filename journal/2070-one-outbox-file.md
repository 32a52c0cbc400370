# 2070. One outbox file for each round, and near copies from local sketches

Replaces the mechanisms of [761](761-retries-and-the-upload-quota.md), [764](764-near-copy-check-without-its-input.md),
[964](964-simultaneous-near-copies.md) and their later fixes. It solves [1685](1685-many-tasks-on-one-parent-stall.md).

## Problem

A home had nine kinds of file about a pending update, because the client did not keep the adapter. The check for near
copies downloaded earlier updates, projected out the momentum, and registered uploads at the validators. With 15 tasks on
one parent, it compared every pair of a member's updates.

## Rules

1. **The first adapter of a round goes to the outbox, and every call for that round sends it.** It is removed when it is saved
   or refused, or when the round has closed. So a home uploads one update for each round, which bounds its use of the
   nodes' quota without any counter.
2. **A request is signed only once four things are durable:** the outbox file, the sketch, the home's reservation, and a
   quorum's. The home's reservation is never released, so it replaces the separate record of [1004](1004-second-request-after-lost-reservations.md).
3. **A home refuses near copies of what it has submitted itself.** The sketches of one parent share a file, whose lock orders
   two simultaneous calls. It is held only to read and append. The ledger is asked only after a match, whether that earlier
   update is or can become an input. Without that query, a late update would block its own retraining.

4. **No adapter is uploaded both in plaintext and masked.** A model that tested the privacy resubmitted a late plaintext update to a masked
   round, whose former readers subtracted it from the sum. The ledger never saw that upload, so the home records each adapter's privacy, for
   any parent, and applies it to near copies from the same parent. A plaintext upload discloses at once, so its records are durable before it.

The outbox file is the only one about a pending update. What remains besides it is history: the reservation, the sketches, each adapter's privacy, the last
uploaded and saved round, and the parents that refused calls have named.

The comparison runs beside the masking and encoding, and precedes the upload. A node takes four uncertified shards of a member, so
four refusals after an upload would lock the member out.

A model that tested the privacy broke the first definition of a near copy, a distance from an update of the same parent, in two ways.
Members that repeat their training with half the step size give a sum whose double cancels the first one. So one parent's updates are
now compared by direction. And a lying committee can certify a model that almost equals the parent, after which repeatable training
gives almost the same adapters under another fingerprint. So a masked update is also compared with the home's last 256 sketches of any
parent, by distance. The whole history would be 200 MB for each year. Direction was not used across parents: training toward one
optimum could be refused in every round. That rate of false refusals was not measured for either rule.

An update that is signed but has no outbox file, as in a home of 0.3, is still read back from its holders unless it is masked.

## Result

Fifteen tasks on one parent, 5 members, 8 kB, 3 cores of a busy machine, one run each:

| | Round 1 | Round 2 | Round 3 | Ledger queries in rounds 1 and 2 |
| --- | --- | --- | --- | --- |
| 0.3 | 29.4 s | 10.7 s | 10.1 s | 8,559 and 760 |
| Now | 13.0 s | 9.2 s | 9.1 s | 75 and 75 |

The rest of round 1's difference is mostly the members' CPU time, 11 s against 6. Their processes are new in that round, which is the
likely cause; it was not measured apart.

These figures precede rule 4. Rules 1 to 3 added 964 lines of source and removed 1,133. Of the new ones, 119 convert the files of 0.3, and 40 check the range.

## What became weaker

- A call that times out binds the member to its adapter. In 0.3, only a complete upload or a third attempt did. Deleting the
  file undoes that until the round is reserved.
- A restored home, a second copy of a home, and an input of 0.1 or 0.2 have no sketch, so a near copy passes. The ledger still
  refuses an equal adapter. This is a known issue, and matters most to a job that starts from a fresh copy of its home.
- The momentum counts as training, which gives two known issues.
- If another copy of the home wins the validators' reservation between this one's dry run and its own reservation, this home
  cannot submit that copy's adapter. The other copy can.

## Deleted tests

*Contract* means: only the submitting home detects a near copy, by the distance of the whole adapters.

| Test (`test_...`) | Its case now |
| --- | --- |
| `near_copy_check_uses_the_sketch_while_holders_are_down`, `earlier_update_that_is_lost_for_good_blocks_no_submission`, `update_of_another_task_is_read_once_for_each_compared_update`, `unreadable_update_without_a_certificate_blocks_only_its_near_copy`, `malformed_earlier_update_is_not_compared_with_a_new_one` | Impossible: no update is read. `tasks_with_the_same_parent_read_no_update_and_query_no_other_task` checks that. A malformed update gets no sketch. |
| The known issues `home_without_a_sketch_submits_while_its_earlier_input_is_unreadable` and `submission_reads_no_update_of_another_task_under_the_homes_lock` | Impossible, likewise. |
| `home_that_cannot_open_its_earlier_input_is_refused` | The comparison needs no key, so the near copy is refused and new training is not. |
| `near_copy_check_without_a_sketch_waits_for_holders_that_are_down`; the part of `near_copy_of_an_erased_input_is_refused_and_new_training_is_saved` without a sketch; the near copy in `update_revoked_under_version_1_is_refused_even_on_its_own_parent` | Outside the contract. Known issue `near_copy_from_another_copy_of_the_home_is_refused`. |
| `near_copies_from_two_copies_of_a_home_are_not_saved_in_two_tasks`, `copy_of_a_home_submits_a_retrained_update_after_its_near_copy_is_refused`, `withdrawn_upload_that_is_then_reserved_still_refuses_its_near_copy` | Outside the contract: two copies of a home. |
| `refused_near_copy_does_not_block_the_reserved_update_in_a_fresh_home`, `one_of_two_registered_near_copies_is_saved_at_its_retry`; the known issues `member_submits_another_update_after_a_later_task_saves_a_near_copy_of_its_reserved_one` and `member_submits_another_update_after_a_third_copy_of_its_home_hides_a_near_copy` | Impossible: nothing is registered, and a copy of a home blocks no other. In one home, see `one_of_two_simultaneous_near_copies_is_saved`. |
| `same_training_under_another_momentum_is_refused`, `radius_of_a_near_copy_omits_the_momentum`; the known issue `own_loops_training_under_another_momentum_is_refused_without_the_previous_model` | Outside the contract. Known issues `same_training_under_another_momentum_is_refused` and `new_training_that_is_small_beside_the_momentum_is_saved`. |
| `near_copy_that_is_saved_during_the_upload_gets_the_update_refused`, `near_copy_in_a_task_created_just_before_the_reservation_gets_the_update_refused`, `reservations_of_one_home_exclude_each_other` | Refused: the call that adds its sketch second loses, whatever tasks exist. Replaced by `near_copy_in_a_task_created_during_the_upload_is_refused` and `one_of_two_simultaneous_near_copies_is_saved`. |
| The three `retry_of_an_unreadable_update_...` | A reservation of 0.2 has no sketch until its retry, which then compares and records like any call. Before that retry it is outside the contract. |
| `refused_adapter_is_not_certified_in_place_of_a_later_one`, `refusal_of_another_adapter_leaves_the_kept_update` | Replaced by `refusal_removes_only_the_refused_update_from_the_outbox`. |
| `reserved_update_that_is_lost_yields_the_round_unless_its_request_may_be_signed` | Lost shards no longer lose the update: `next_call_completes_the_update_of_a_crashed_one[lost_shards]`. Losing the outbox too is a known issue. |
| `lock_file_that_root_creates_belongs_to_the_owner_of_the_home` | That file is gone. The same check covers the outbox and the sketches. |

Two tests now expect the round's first adapter to be saved, where they expected the last or the third:
`outage_uses_up_no_quota_and_its_first_update_is_saved_afterwards` and `crashes_during_the_uploads_of_many_adapters_do_not_lock_the_member_out`.
Three tests of a lost or damaged reservation, and two known issues, now also delete the outbox, which would otherwise complete the update.
