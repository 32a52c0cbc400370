# 1564. A third copy of a home hides a registered upload

**Found by** a model that read the limit in [1481](1481-two-near-copies-refused-each-other.md), and reproduced by another on a local cluster.

**Symptom.** A registers its update in one task, and passes. C registers another update in that task. B then registers a near copy of A's in a second task, sees only C's, and reserves.
A is saved. The ledger's rule makes B compare again, so its near copy is refused and nothing is disclosed. But B has reserved its round, and the member misses it.

**Cause.** A validator keeps one registration for each member and task.

**Not fixed.** Keeping several only raises the number of copies that it takes, since a member's memory at a validator needs a limit. Keeping the first lets a crashed copy block the
comparison of its successor. Refusing a second registration would bind the member before its reservation, which [1412](1412-a-refused-near-copy-kept-its-reservation.md) rejects. None of these was implemented.

**Test.** The expected failure `test_member_submits_another_update_after_a_third_copy_of_its_home_hides_a_near_copy`, which also asserts that the near copy is refused.
