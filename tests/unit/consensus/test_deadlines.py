"""When a validator votes to close by deadline. 10 members, of weights 1 to 10, need 7 updates."""

import pytest

from fedvault.consensus.messages import CloseVote
from fedvault.formats.governance import SetMinWeightShare, SetTaskState
from tests.support.governance import create_approved_proposal
from tests.support.replica_harness import ReplicaHarness

DEADLINE_MS, GRACE_MS = 20_000, 1000


@pytest.fixture
def harness():
    harness = ReplicaHarness(10, deadline_seconds=DEADLINE_MS / 1000)
    harness.commit()
    return harness


def commit_updates(harness, *indexes):
    harness.commit(*map(harness.create_update, indexes))


def commit_changes(harness, *changes):
    harness.commit(*create_approved_proposal(harness.consortium, harness.ledger.head, *changes))


def get_time_left_ms(harness):
    return harness.replica.get_time_left_ms("default")


def check_vote_after(harness, duration_ms):
    assert get_time_left_ms(harness) == duration_ms
    assert harness.replica.get_deadline_ms("default") == harness.now_ms + duration_ms
    harness.advance_time(duration_ms - 1)
    assert not harness.get_sent(CloseVote)
    harness.advance_time(1)
    assert {vote.is_complete for vote in harness.get_sent(CloseVote)} == {False}
    assert get_time_left_ms(harness) == 0


def close_round(harness, *updates):
    harness.commit(*updates, harness.consortium.create_close(harness.ledger.head))
    harness.commit(harness.consortium.create_model(harness.ledger.head))
    harness.effects.clear()


@pytest.mark.parametrize(
    ("earlier_ms", "elapsed_ms", "expected_ms"),
    [
        # A round of the usual duration, or a faster one, closes at its deadline.
        ([5000], 5000, 15_000),
        ([5000], 2000, 18_000),
        ([DEADLINE_MS], DEADLINE_MS, GRACE_MS),
        ([40_000, 5000, 40_000, 40_000], 5000, 15_000),
        ([0, *[5000] * 5], 5000, 15_000),
        # After idle time, as much time remains as usual.
        ([5000], DEADLINE_MS, 15_000),
        ([5000, 40_000], 18_000, 15_000),
        # The whole time remains after the deadline, and in the first round.
        ([5000], DEADLINE_MS + 1, DEADLINE_MS),
        ([DEADLINE_MS], 90_000, DEADLINE_MS),
        ([], 15_000, DEADLINE_MS),
    ],
)
def test_time_left_once_the_round_has_its_required_updates(harness, earlier_ms, elapsed_ms, expected_ms):
    for duration_ms in earlier_ms:
        harness.advance_time(duration_ms)
        close_round(harness, *map(harness.create_update, range(7)))
    harness.advance_time(elapsed_ms)
    assert get_time_left_ms(harness) == expected_ms
    commit_updates(harness, *range(7))
    check_vote_after(harness, expected_ms)


def test_early_updates_start_no_clock_and_late_ones_extend_none(harness):
    commit_updates(harness, *range(6))
    harness.advance_time(3 * DEADLINE_MS)
    commit_updates(harness, 6)
    for index in (7, 8):
        harness.advance_time(9000)
        commit_updates(harness, index)
    check_vote_after(harness, DEADLINE_MS - 18_000)


def test_resumed_round_has_its_whole_time(harness):
    commit_updates(harness, *range(7))
    harness.advance_time(DEADLINE_MS - 1)
    commit_changes(harness, SetTaskState("default", "paused"))
    harness.advance_time(2 * DEADLINE_MS)
    assert get_time_left_ms(harness) == DEADLINE_MS
    commit_changes(harness, SetTaskState("default", "running"))
    check_vote_after(harness, DEADLINE_MS)


def test_round_stays_open_until_it_has_its_share_of_the_weight(harness):
    commit_changes(harness, SetMinWeightShare("default", 0.6))
    close_round(harness)
    commit_updates(harness, *range(7))
    harness.advance_time(2 * DEADLINE_MS)
    commit_updates(harness, 7)
    check_vote_after(harness, DEADLINE_MS)


def test_vote_carries_the_unix_time(harness):
    harness.replica.set_unix_offset(10**12)
    commit_updates(harness, *range(7))
    check_vote_after(harness, DEADLINE_MS)
    assert {vote.time_ms for vote in harness.get_sent(CloseVote)} == {10**12 + DEADLINE_MS}


def commit_revoked_updates(harness, *indexes):
    harness.commit(*(updates := list(map(harness.create_update, indexes))))
    harness.commit(*(harness.consortium.create_revocation(harness.ledger.head, item) for item in updates))


def test_revocation_does_not_keep_a_round_open_for_members_that_are_down(harness):
    """Its sender cannot submit again in that round, so only the next one can get a model."""
    commit_revoked_updates(harness, 0)
    commit_updates(harness, *range(1, 7))
    assert harness.replica.get_deadline_ms("default") == harness.now_ms + 3 * DEADLINE_MS
    harness.advance_time(3 * DEADLINE_MS - 1)
    assert not harness.get_sent(CloseVote)
    harness.advance_time(1)
    assert harness.get_sent(CloseVote)


def test_revoked_update_does_not_count_toward_the_close(harness):
    commit_revoked_updates(harness, 0)
    commit_updates(harness, *range(1, 7))
    harness.advance_time(2 * DEADLINE_MS)
    assert not harness.get_sent(CloseVote)
    commit_updates(harness, 7)
    assert harness.get_sent(CloseVote)


@pytest.mark.parametrize(("revoked_count", "update_count"), [(1, 8), (4, 7)])
def test_revocations_extend_no_round_whose_result_is_certain(harness, revoked_count, update_count):
    """The other updates suffice, or they would not even with those of all missing members."""
    commit_revoked_updates(harness, *range(revoked_count))
    commit_updates(harness, *range(revoked_count, update_count))
    check_vote_after(harness, DEADLINE_MS)


def test_member_that_stops_submitting_cannot_make_a_round_exceed_its_deadline(harness):
    harness.advance_time(17_000)
    close_round(harness, *map(harness.create_update, range(10)))
    harness.advance_time(17_000)
    commit_updates(harness, *range(9))
    check_vote_after(harness, DEADLINE_MS - 17_000)
