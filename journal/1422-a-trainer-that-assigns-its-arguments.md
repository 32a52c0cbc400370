# 1422. A Trainer that assigns its arguments again

Revises [1322](1322-a-plan-in-the-scripts-arguments.md). **Found by** a model that tested that fix.

**Symptom.** A subclass with `self.args = args` was refused under `plan.last_round`. `save_model` ignored a later change of `args.output_dir`.

**Cause.** The assignment replaced the copy that has the plan's values, and only `train` applied the script's changes to that copy.

**Fix.** The methods that train, evaluate, create data loaders and save first apply the changes and restore the copy.

**Tests.** `test_trainer_that_assigns_the_arguments_again_follows_the_plan`, `test_change_of_the_output_directory_applies_to_save_model`.

**Cost.** None.
