# 1322. A plan stayed in the script's arguments

**Found by** a model that tested the integrations.

**Symptom.** A script that used one `TrainingArguments` for two tasks trained the second at the first one's rate, without an end.

**Cause.** The callback wrote the plan into the caller's object.

**Fix.** The Trainer gets a copy. `Trainer.train` first applies the script's later changes of the original. Restoring the values at the end would have missed exceptions, and two Trainers that exist at once.
A copy that has a plan's values is refused as another Trainer's arguments.

**Test.** `test_plan_does_not_reach_another_trainer_with_the_same_arguments`.

**Cost.** A change of the original object during `Trainer.train` no longer reaches that call.
