# 753. An owner could restart the loss timer of its dead node

**Found by** a model that read the journal and the manual.

**Symptom.** Declaring a dead node lost and reinstating it, twice an hour, kept its shards from being repaired.

**Cause.** The validators stopped probing a lost node, and timed its next outage from zero.

**Fix.** They keep probing it for `lost_after_seconds`. If it is reinstated without having been ready, its outage continues. A vote still needs a
failed probe after the reinstatement.

**Test.** `test_owner_cannot_restart_the_timer_of_a_dead_node`.

**Cost.** A node that is reinstated before it runs can be declared lost again at once. It then returns by itself.
