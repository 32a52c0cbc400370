# 875. Proposals across the upgrade

**Found by** a model that tried to break the fix of [723](723-outdated-proposals.md).

**How it showed.** Under 0.2, one of two equal proposals reinstated a member, which was then suspended again. After the upgrade, one approval of the duplicate ended
that suspension.

**Cause.** The upgrade derived the earlier changes from the configs with which the rounds of `default` opened. That misses a change that is reversed within a round,
which lasts for months if `default` is paused or finished.

**Fix.** The upgrade outdates every open proposal, and the derivation is deleted. Each must be proposed again.

**Test:** `test_upgrade_outdates_the_open_proposals`, which replaces the test of the derivation.
