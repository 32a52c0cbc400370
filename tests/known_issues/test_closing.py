"""Known issues of the vote to close a round. 4 members need 3 updates."""

from fedvault.consensus.messages import CloseVote
from fedvault.formats.governance import SetTaskState
from tests.known_issues.support import KnownIssueError, known_issue
from tests.support.governance import create_approved_proposal
from tests.support.replica_harness import ReplicaHarness
from tests.unit.ledger.support import get_outcome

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


@known_issue
def test_close_votes_from_before_a_pause_do_not_close_the_resumed_round():
    """A lying validator completes the quorum, and submits the record only after the task has resumed."""
    harness = create_harness()
    harness.commit(*map(harness.create_update, range(3)))
    harness.advance_time(2 * DEADLINE_MS)
    (vote,) = set(harness.get_sent(CloseVote))
    record = harness.consortium.create_close(harness.ledger.head, times_ms=[vote.time_ms] * 3)
    for state in ("paused", "running"):
        change = SetTaskState("default", state)
        harness.commit(*create_approved_proposal(harness.consortium, harness.ledger.head, change))
    if get_outcome(harness.ledger, record) == "valid":
        raise KnownIssueError(f"the resumed round can close at once, expected a deadline of {DEADLINE_MS} ms")
