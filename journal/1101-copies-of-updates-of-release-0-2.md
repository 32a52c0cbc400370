# 1101. Exact copies of updates of release 0.2 were accepted

Revises the cost in [960](960-copies-of-another-members-update.md). **Found by** a model that tested the upgrade.

**Symptom.** After the upgrade, a reader could certify another member's input of release 0.2 as its own, also a revoked one.

**Cause.** The rule read only a table that version 3 fills.

**Fix.** It also reads each member's row for the fingerprint, which version 2 has written. A revocation no longer copies that row.
An update of release 0.1 has another kind of fingerprint, so its copy passes like one with a changed bit.

**Test.** `test_copy_of_an_update_of_version_2_is_refused_after_the_upgrade`.

**Cost.** One table lookup for each member, in each reservation and certificate.
