# 866. A short epoch after a resume

**Found by** a model that tested the connectors.

**How it showed.** After one round that the deadline had cut short, a resumed round had 10 of 24 steps.

**Cause.** The Trainer skips `global_step` modulo the epoch's length, which is then not the position that it had reached.

**Fix.** Such a resume counts as entering an epoch midway, so the round continues through a whole one.

**Test:** `test_resumed_round_has_a_whole_epoch_after_a_round_that_was_cut_short`.
