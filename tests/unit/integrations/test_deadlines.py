import math

import pytest

from fedvault import UnavailableError
from fedvault.integrations.deadlines import Deadline, RoundTime

DEADLINE_SECONDS = 600


class Round:
    """A round whose time counts down from `idle_end_time`, and a member that trains for it."""

    def __init__(self, idle_end_time=0):
        self.now, self.close_time = 0.0, idle_end_time + DEADLINE_SECONDS
        self.is_reachable, self.read_count = True, 0
        self.deadline = Deadline(self.read_time, lambda: self.now)
        self.deadline.begin_round(1)

    def read_time(self, round_number):
        assert round_number == 1
        self.read_count += 1
        if not self.is_reachable:
            raise UnavailableError("no quorum")
        return RoundTime(min(max(0.0, self.close_time - self.now), DEADLINE_SECONDS), DEADLINE_SECONDS)

    def train_until(self, end_time, step_seconds=1.0):
        """Return whether the update became due."""
        while self.now < end_time:
            self.now += step_seconds
            if self.deadline.is_update_due():
                return True
        return False


@pytest.mark.parametrize("step_seconds", [0.05, 1, 7, 45, 100, 250])
@pytest.mark.parametrize(("submission_seconds", "reserve"), [(0, 60), (50, 100), (5000, 300)])
def test_update_is_due_in_time_and_not_much_earlier(step_seconds, submission_seconds, reserve):
    current = Round()
    current.deadline.submission_seconds = submission_seconds
    assert current.train_until(DEADLINE_SECONDS, step_seconds)
    assert -1 <= DEADLINE_SECONDS - reserve - current.now <= 1.5 * step_seconds
    assert current.read_count <= 12


@pytest.mark.parametrize("step_seconds", [1, 45, 100, 700])
def test_round_that_stays_idle_does_not_interrupt_training(step_seconds):
    current = Round(idle_end_time=math.inf)
    assert not current.train_until(3000, step_seconds)


@pytest.mark.parametrize("step_seconds", [1, 45, 100, 500])
def test_update_is_in_time_whenever_the_others_submit(step_seconds):
    for idle_end_time in range(0, 2 * DEADLINE_SECONDS, 7):
        current = Round(idle_end_time)
        assert current.train_until(3000, step_seconds)
        assert current.now <= current.close_time - 59


def test_evaluation_before_the_first_step_does_not_count_as_a_step():
    current = Round()
    current.now = 300
    current.deadline.begin_training()
    assert not current.train_until(500)


def test_later_close_extends_the_training():
    current = Round()
    assert not current.train_until(500)
    current.close_time = 1200
    assert not current.train_until(1100)
    assert current.train_until(1140)


def test_round_that_a_proposal_ends_is_noticed_within_a_minute():
    current = Round()
    assert not current.train_until(100)
    current.close_time = 100
    assert current.train_until(160)


def test_training_continues_through_an_outage():
    current = Round()
    current.is_reachable = False
    assert not current.train_until(300)
    assert current.read_count <= 6
    current.is_reachable = True
    assert current.train_until(540)


@pytest.mark.parametrize(
    ("now", "idle_end_time", "expected"),
    [(0, 0, 540), (300, 0, 240), (590, math.inf, 540), (590, 0, 0)],
)
def test_time_for_uninterrupted_training(now, idle_end_time, expected):
    current = Round(idle_end_time)
    current.now = now
    assert current.deadline.read_training_seconds() == expected
