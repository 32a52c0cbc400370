# 1056. An erasure left the shards of an interrupted upload

**Found by** a model that tested the core against its promises.

**Symptom.** A submission uploaded all shards in round 1 and timed out. The same adapter was saved in round 2, and erased. The six shards of
round 1 stayed in the nodes' `trash/` for a day.

**Cause.** An erasure matched only the certified blob's shard root. The header names the round, so the other upload has another root.

**Fix.** A shard file does not reveal its fingerprint. So a node erases from its trash every upload of that member and task, up to the round
in which the erasure executed, that the validators have not certified. Copies of the member's certified updates stay in the trash.

**Test.** `tests/unit/storage/test_erased_uploads.py`.

**Cost.** The member's other uncertified uploads of that time lose their day in the trash.

**Open.** A node that has lost its database keeps the uncertified files that it finds, because a chain whose blocks were lost may have
certified them. Without the fingerprint it cannot tell an erased update from such a saved one, whose only shards it would delete. That needs
another file format. `tests/known_issues/test_erasures.py` has the case.
