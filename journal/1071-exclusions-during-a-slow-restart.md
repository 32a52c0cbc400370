# 1071. Exclusions while the store was still restarting

Revises [966](966-the-timeout-after-an-outage.md). **Found by** a model that read the changed tests.

**Symptom.** With two lying aggregators and the real coordinators, inputs became readable one by one within 300 s. One of 12 correct updates was excluded, and 2 of 40.
Before 966, none was.

**Cause.** The 75 s ran from the moment at which at most a third of the inputs failed, although holders kept returning. In the existing test, the last third took only 40 s.

**Fix.** After an outage, each input that becomes readable restarts the 75 s, within the 300 s. The round simulator keeps the progress bound of 0.2.

**Test.** `test_no_input_is_excluded_while_a_store_restarts_for_almost_the_long_timeout`. The tests of exclusions also took their timeouts from the product, and passed with 42 s
instead of 75. They now have their own constants.

**What remains.** If no input returns for 75 s, the rest are excluded: 4 of 12 in a run in which they returned 95 s after the others. Until then they look like lost inputs, whose round must
end within the progress bound. The promises permit that exclusion, because over 4 of their holders are down, and the updates stay saved.

**Cost.** A sender whose holders collude can use more of the 300 s after an outage.
