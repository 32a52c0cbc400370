# 1323. The radius of a near copy with momentum

**Found by** a model that tested the integrations.

**Symptom.** After a rollback late in a decaying schedule, every trainer was refused as a near copy, whatever its data, and the round stayed open.

**Cause.** The radius was 10% of the earlier update's distance from its parent. That distance was mostly the momentum term, which is public and the same in every update.

**Fix.** If the earlier round had momentum, an update inside that radius is refused only if it is also within 10% of the earlier training, measured from that round's start.
This second distance omits the momentum's direction. Otherwise the same training under a changed momentum would pass. It uses sketches, so it also works for an erased update.
If the parent's parent is unreadable, the first radius stands.

**Test.** `test_radius_of_a_near_copy_omits_the_momentum`.

**Cost.** An update inside the first radius reads two more models, and waits up to 60 s for the older one.
