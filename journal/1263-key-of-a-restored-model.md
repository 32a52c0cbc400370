# 1263. A later participant waited for the key of a restored model

Revises [807](807-key-of-a-restored-final-model.md). **Found by** a model that reviewed the fixes.

**How it showed.** After a rollback to a model whose key no current aggregator has, a participant that had joined later got it only once an earlier one had finished training. In a finished task it waited for an auditor's `keys sync`.

**Cause.** Participants shared the parent's key only when they submitted.

**Fix.** `wait_for_parent`, which both integrations call, shares it too.

**Test.** `test_participant_shares_the_key_of_a_restored_model_before_it_trains`.

**Cost.** A few queries in each such call while the parent is a restored model, and one if the task has former readers.

**Open.** Other earlier models stay refused ([968](968-refusals-and-delays-that-stay-open.md)). No training needs them, and their keys also open the models of a reinstated member's suspension.
