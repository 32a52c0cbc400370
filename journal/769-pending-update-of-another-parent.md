# 769. A pending update was certified for another parent

**Found by** a model that tested the trainers.

**Symptom.** Every server was restored from a backup, and round 2 then had another parent. A restarted integration submitted its old update for it.

**Cause.** The pending update named only its round.

**Fix.** Its directory also names the parent, and an integration discards one with another. The signing log refuses such an update from any caller.

**Tests.** `test_pending_update_from_another_parent_is_discarded`, `test_reserved_update_is_not_certified_for_another_parent`. **Cost.** One more small file in each round.
