# 877. Gaps in the fixes of the connectors

**Found by** a model that tried to break the fixes of [860](860-random-embeddings-after-a-resume.md) to [872](872-a-new-task-ended-running-trainers.md).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A correct Flower client was refused if its evaluation began with a reference pass. The fix of 867 had brought that | A model was checked only at its first pass, here with the adapter disabled | Such a pass does not count. An evaluation with no other is refused | `test_evaluation_may_begin_with_a_reference_pass` |
| After `plan.steps` was deleted, a round had 1 step of an epoch's 16 | The epoch's remainder counted as whole | The epoch stops with the last round of steps | `test_round_after_the_deletion_of_steps_has_a_whole_epoch` |
| A PiSSA base with one round of merged training passed | I had assumed that a merge errs by as much as a second load. It errs only by the trained change | The tolerance in float32 is 0.2% of what a load subtracts, instead of 10% | `test_float32_base_with_merged_pissa_training_is_refused` |
| A `LambdaLR` that returns rates trained at a thousandth of the plan's | Its base rate of 1 was taken for the peak | One whose factors never reach 0.5 is refused | `test_scheduler_that_returns_rates_instead_of_factors_is_refused` |
| After `last_round` was raised, a stream returned to its first row: six rounds used 8 of 1,000 rows. The fix of 870 had brought that | `max_steps` is also the length of one pass | The run is unbounded again, and a pass stops at the first request that returns no batch | `test_stream_continues_after_last_round_is_raised` |
| A second resume certified a 16-bit adapter's rounding | Rounds after the first resume were float32, and the next load rounded their checkpoint | Later rounds keep the dtypes, and round their start tensors | `test_second_resume_does_not_submit_the_rounding_of_a_16_bit_adapter` |

In 16 bits the tolerance stays, because rounding the weights moves the components themselves. A small merge passes there.

With a streamed data set, deleting `plan.steps` leaves the schedule at its old length, and the trainer ends with an error once its rate is 0. That was seen once, and is not changed.
