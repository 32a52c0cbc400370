# One rule for optimizers

## Problem

An optimizer that holds a copy of the weights moves each global model back toward its own last result. Release 0.3 looked for
such copies: it walked the heap, disassembled the optimizer's methods to find their global variables, replaced torch's private
hook registries, compared tensors by distance, and trained a Flower client a second time with shifted weights. Each fix found one
more hiding place, five known issues remained, and no such search can be complete.

## Options

- **Keep searching.** Rejected for that reason.
- **Clear every optimizer's `state` in each round.** It misses copies outside `state`, and breaks an optimizer whose constructor
  creates part of it, such as SPAM.
- **Construct `type(optimizer)(groups, **defaults)`.** That guesses the constructor's arguments, and fails for wrappers.
- **Keep three known optimizers, and build any other again.** Chosen.

## Decision

The contract is one sentence in `docs/integrations.md`: the user's code trains each round from the given weights, and does not
move the adapter toward weights that it has kept. These checks stay, because each positive answer is a fact and costs little:

| Check | `Trainer` | Flower |
| --- | --- | --- |
| Adam, AdamW and SGD, by exact type, or of bitsandbytes, or inside Opacus | Keep their state until a rollback | The same, through torch's public global step hooks |
| Any other optimizer | `create_optimizer` builds it after each load. Refused if that gives another type, groups or arguments, or if it runs in the backward pass. | Refused if it has stepped in an earlier call, or has state before its first step |
| The adapter changes outside a step (a sample of 256 values a tensor) | Refused | Refused |
| The model is the spec's | As before | As before, but the checked model must be the one that the call has changed, so a teacher hides no student |

`allow_unchecked_model` accepts a change outside a step, and initial state. The callback finds its `Trainer` among its callers.

The data order now depends on the task and the round. A first idea was to seed Flower's global generators from the round alone.
That would make the noise of `LocalDpMod` or Opacus public, so each new seed also hashes the generator's own next output.

A first version remembered the used optimizers for one call of `run_flower_client`. A test that called it twice then reused a
Lookahead, so the set now belongs to the process.

**What became weaker.** These were refused or repaired, and now only break the contract: a step hook that restores weights; a copy
that outlives a rebuilt optimizer, as in a global variable; an optimizer of a Flower process's first call that copied the weights
outside its `state` before the load, and applies them inside its own `step`; a Flower client with `allow_unchecked_model` that
ignores its arrays; a mapping that was trained with another `lora_alpha`; and a callback that overwrites the adapter under a
schedule-free optimizer. A rebuilt optimizer also loses its moments in every round. That cost was not measured.

## Removed code

Lines of code, without comments, docstrings and blank lines, net of what each commit adds:

| Commit | Source | Tests | Content |
| --- | --- | --- | --- |
| bfb349b3 | -487 | -538 | This rule. It also adds the data order, and the fixes of entry 2151 that concern `integrations/`. |
| f149d3ba | +11 | +12 | Flower's check of initial state |
| 43caee43 | -63 | -30 | The home's outbox replaces `pending-updates` |

## Deleted tests

*Refused* names the test that shows it. *Impossible* means that the mechanism which the test protected is gone.

| Test | Its case is now |
| --- | --- |
| **`test_optimizer_copies.py`** | |
| `test_copies_follow_each_parent_and_a_rollback`, `test_copies_that_cannot_follow_are_refused`, `test_copy_outside_the_entries_of_parameters_is_refused_after_a_large_round`, `test_wrapper_is_found_after_gc_freeze`, `test_new_process_keeps_the_state_of_a_constructor_after_a_rollback` | Refused. Each passes a wrapper instance to a `Trainer` (`test_optimizer_that_cannot_be_rebuilt_is_refused`), or one without step hooks to Flower (`test_change_outside_a_torch_optimizers_step_needs_confirmation`). |
| `test_plain_wrapper_is_accepted_only_if_each_call_creates_it`, `test_master_weights_are_accepted_only_if_they_begin_as_the_received_weights`, `test_master_weights_are_refused_although_the_client_rescales_its_result`, `test_flower_client_that_restores_weights_without_a_torch_optimizer_is_refused`, `test_distant_copies_that_a_restarted_client_has_loaded_are_cleared` | Refused, by `test_change_outside_a_torch_optimizers_step_needs_confirmation` |
| `test_copies_of_an_optimizer_that_each_call_creates_are_accepted`, `test_correct_client_without_a_torch_optimizer_is_accepted_after_one_further_call` | Refused by default, and accepted with `allow_unchecked_model`, in that same test |
| `test_state_of_a_constructor_that_precedes_the_load_is_kept`, `test_hooked_wrapper_of_a_new_process_keeps_its_copies_after_a_rollback` | Refused, by `test_other_optimizer_with_state_before_its_first_step_needs_confirmation`. Adagrad works. |
| `test_new_process_keeps_the_masks_and_counters_of_a_constructor` | Impossible: only the state of the three is cleared. `test_other_optimizer_is_accepted_only_if_each_call_creates_it` has this optimizer after a rollback. |
| `test_flattened_gradient_history_of_lbfgs_is_accepted`, `test_heap_search_count_does_not_grow_with_the_optimizer_count` | Impossible: there is no search |
| `test_copies_follow_each_parent_if_a_frozen_teacher_runs_first`, `test_frozen_teacher_does_not_pass_the_checks_for_a_wrong_student` | Moved to `test_flower_optimizers.py`, with AdamW, and with a teacher that has gradients too |
| **`test_step_hooks.py`** | |
| `test_monitors_of_two_threads_share_one_wrapper`, `test_registries_of_bitsandbytes_may_have_tensors_of_another_model` | Impossible: no hook is wrapped, and no attribute is searched |
| `test_call_of_another_thread_can_end_during_a_step` | Impossible: a call changes only its own thread's list. `test_state_is_cleared_only_on_the_calling_thread_and_only_once` has two threads. |
| **`test_flower_second_call.py`** | |
| `test_correct_client_that_uses_all_of_its_time_is_accepted`, `test_checked_client_whose_second_call_runs_no_model_is_accepted` | Impossible: there is no second call |
| `test_second_call_without_a_step_does_not_pass_the_check` | Outside the contract: the client ignores its arrays, and has `allow_unchecked_model`. Without that it is refused. |
| **`test_flower_updates.py`** | |
| `test_unchecked_client_that_ignores_the_parameters_is_refused`, and `..._after_a_missed_round` | The same |
| `test_client_that_repeats_its_direction_is_probed_once_and_accepted`, `test_second_call_gets_only_the_remaining_time` | Impossible: there is no second call |
| `test_optimizer_hook_that_restores_local_weights_is_refused` | Outside the contract: a hook runs inside the step, and torch has no public list of them |
| `test_slow_weights_of_an_earlier_round_move_to_the_received_weights` | Outside the contract: the script writes slow weights into the state of a plain SGD. Code that applies them is refused, unless it is a step hook. |
| `test_client_is_refused_once_its_base_model_differs`, cases `forward` and `inner_model` | Refused from the first round, by `test_client_that_bypasses_the_call_of_its_peft_model_is_refused_by_default` |
| **`test_trained_updates.py`** | |
| `test_inaccessible_copy_of_the_weights_is_refused`, `test_overwrite_before_or_after_a_resume_is_refused` | Refused, by `test_optimizer_that_cannot_be_rebuilt_is_refused`: each passes an instance of a subclass. As a class, one whose copies belong to the instance works. One with a global or class variable is outside the contract. |
| `test_global_tensors_that_the_optimizer_does_not_use_are_accepted`, `test_every_optimizer_of_a_library_is_accepted` | Impossible: they guarded against false results of the search |
| `test_gradual_restoration_of_local_weights_is_refused`, the three cases of hooks | Outside the contract, as for Flower. A gradient hook is a new, refused case. |
| **`test_known_issues.py`** | |
| `test_flower_client_that_partly_restores_weights_outside_a_torch_optimizer_is_refused` | Refused, by `test_change_outside_a_torch_optimizers_step_needs_confirmation` |
| `test_wrong_student_of_a_teacher_with_gradients_is_refused` | Refused, by `test_teacher_does_not_pass_the_checks_for_a_wrong_student` |
| `test_optimizer_whose_constructor_creates_its_state_continues_after_a_rollback` | Refused if it is reused, and works if each call creates it |
| `test_flower_client_without_time_for_two_calls_returns_after_a_missed_round` | Impossible: there is no second call |
| `test_mapping_that_was_trained_elsewhere_with_another_alpha_is_refused` | Outside the contract: a mapping has no config. A `PeftModel` or a directory is still checked. |
| **Others** | |
| `test_mapping_from_a_model_with_another_alpha_is_refused` | The same. Only a walk of the heap found that model. |
| `test_resume_keeps_a_checkpoint_from_after_a_layerwise_optimizers_backward_pass` | Refused, by `test_layer_wise_optimizer_is_refused` and the case `backward_pass` above |
| `test_state_of_wrapped_optimizers_is_cleared` | Impossible with a `Trainer`, which rebuilds or refuses a wrapper. In Flower, each inner Adam is cleared at its own step. |
| `test_repeated_training_is_refused_if_the_model_of_its_earlier_momentum_is_lost` | A known issue, which the README lists: the check for near copies no longer projects out the momentum |
| `test_member_that_cannot_compare_its_update_misses_only_that_parent` | Impossible: a home compares only with its local sketches, so no comparison can fail |
| `test_signed_pending_update_of_release_0_2_is_submitted`, `test_unsigned_pending_update_of_release_0_2_is_discarded` | Moved with their code to the client: `test_integrations_pending_directory_is_submitted_only_if_it_is_intact` has the signed one. That code also discards an unsigned one. |

Renamed, with the same assertions: `test_unchecked_client_is_called_once_per_round`, and
`test_callback_is_accepted_if_it_only_reads_the_weights_or_is_allowed`, which had a step hook. Three tests of repeated experiments now
train on one fixed row, because another task has another data order.
`test_resume_from_the_current_parent_submits_the_uninterrupted_update` takes its expected update from a `Trainer` with the callback,
for the same reason. Three tests whose peers send out-of-range updates now pass `skip_checks`, because the client refuses those.
