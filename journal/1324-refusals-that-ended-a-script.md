# 1324. Two refusals that ended a script

**Found by** a model that tested the integrations.

**At the deadline.** A slow member's repeated update was submitted again at each poll, a few steps later, and the ninth refusal ended the script within 10 s.
Only refusals of whole intervals now count. The member trains until its update differs or the round closes. Test: `test_early_updates_that_repeat_another_do_not_end_the_script`.

**Without a comparison.** A home that could not compare its update with an erased or undecryptable one raised at each start, and so missed every later round.
It now waits for the next round. It still submits nothing from that parent, because it cannot exclude a near copy. Test: `test_member_that_cannot_compare_its_update_misses_only_that_parent`.

**Cost.** None.
