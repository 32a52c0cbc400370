"""Known issues of the vote to close a round. 4 members need 3 updates."""

from fedvault.consensus.messages import CloseVote
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.replica_harness import ReplicaHarness

DEADLINE_MS = 20_000
IDLE_MS = 17_000
# The slowest member needs this much longer than the others.
LATE_MS = 8000


def create_harness():
    harness = ReplicaHarness(4, deadline_seconds=DEADLINE_MS / 1000)
    harness.commit()
    return harness


def is_closed_with_two_usable_updates(has_revoked_update):
    harness = create_harness()
    if has_revoked_update:
        harness.commit(update := harness.create_update(0))
        harness.commit(harness.consortium.create_revocation(harness.ledger.head, update))
    harness.commit(*map(harness.create_update, (1, 2)))
    harness.advance_time(10 * DEADLINE_MS)
    return bool(harness.get_sent(CloseVote))


@known_issue
def test_unusable_update_never_counts_toward_the_close():
    assert not is_closed_with_two_usable_updates(has_revoked_update=False)
    if is_closed_with_two_usable_updates(has_revoked_update=True):
        raise KnownIssueError("the round closes without a model, although member-03 could still submit")


def is_slowest_member_dropped(earlier_idle_ms):
    harness = create_harness()
    for _ in range(5):
        harness.advance_time(earlier_idle_ms)
        close = harness.consortium.create_close(harness.ledger.head)
        harness.commit(*map(harness.create_update, range(4)), close)
        harness.commit(harness.consortium.create_model(harness.ledger.head))
    harness.effects.clear()
    harness.advance_time(IDLE_MS)
    harness.commit(*map(harness.create_update, range(3)))
    harness.advance_time(LATE_MS)
    return bool(harness.get_sent(CloseVote))


@known_issue
def test_idle_time_does_not_count_after_five_idle_rounds():
    assert not is_slowest_member_dropped(earlier_idle_ms=0)
    if is_slowest_member_dropped(earlier_idle_ms=IDLE_MS):
        raise KnownIssueError(f"the round closes within {LATE_MS} ms of training, of {DEADLINE_MS} ms")
