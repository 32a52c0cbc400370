# 808. A new task could pin other base weights than its model 0 had

**Found by** a model that tested the client, by reading.

**Symptom.** `--create-task` with a saved model pinned whichever checkpoint had the base model's name on that machine, although the model's card had another digest.

**Cause.** The card was read only if no checkpoint was found.

**Fix.** Different digests are refused, unless `--base-model` names the checkpoint.

**Test.** `test_checkpoint_that_differs_from_the_model_card_is_pinned_only_on_request`. **Cost.** None.
