# 966. A short outage delayed a round with a lost input by 300 s

Revises [540](540-timeout-for-exclusions.md). **Found by** a model that compared the tests with those of 0.2
([880](880-second-reading-against-release-0-2.md)).

**Symptom.** The round simulator's progress bound had grown by 300 s for a lost input after an outage of the store, however short.

**Cause.** The long timeout never ended early, because a return to 15 s excluded inputs whose holders were still starting.

**Fix.** Once at most a third of the inputs fail, the others get 75 s more, within the 300 s. A signature still needs failed attempts
with the holders and the peers that began after that time.

**Test.** The simulator has the bound of 0.2 again, and `test_input_that_is_lost_during_a_short_outage_is_excluded_within_the_bound` has the
case. `test_input_that_stays_lost_after_an_outage_is_excluded_after_the_long_timeout` expected 300 s after an outage of 5 s; it now has
three lengths of outage. The tests of holders that return one by one are unchanged.

**Cost.** If over 4 holders of an update return over 75 s after two thirds of the inputs are readable, it is excluded from that round. It stays saved.
