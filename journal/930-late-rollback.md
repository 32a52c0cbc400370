# 930. A late approval of a rollback abandoned correct models

**Found by** a model that tested governance in release 0.2.

**Symptom.** A rollback to the latest model was proposed to end a waiting round. The round then ended by itself, and the last approval abandoned its model and all later ones.

**Cause.** Only another rollback outdated a rollback ([723](723-outdated-proposals.md)).

**Fix.** A rollback that abandoned no model at its draft is outdated by a new model. One that did stays valid, since every later model descends from one that its approvers rejected. So does one that revokes or erases an update of a later round. A second draft is therefore always passable while rounds continue. The ledger finds the round of the draft by binary search.

**Tests.** `test_rollback_to_the_latest_model_is_outdated_by_a_new_model` and the three that follow it.

**Cost.** Such a proposal must be made again. The history checker's operator does that when its random rollback names the latest model.
