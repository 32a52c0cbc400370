"""Decides when a member must stop training for its update to be saved before the round closes."""

import logging
import time
from collections.abc import Callable
from dataclasses import dataclass

from fedvault.errors import UnavailableError

# The reserve for a submission is the largest of these three.
_MIN_RESERVE_SECONDS = 3.0
_RESERVED_ROUND_FRACTION = 0.1
_SUBMISSION_TIME_FACTOR = 2
_MAX_RESERVED_ROUND_FRACTION = 0.5
_STEP_TIME_FACTOR = 1.5
_MIN_POLL_INTERVAL_SECONDS = 1.0
# A proposal can end a round before its deadline.
_MAX_POLL_INTERVAL_SECONDS = 60.0

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class RoundTime:
    """`is_idle` means that the round cannot close yet, and that perhaps no honest member has submitted."""

    seconds_left: float
    deadline_seconds: float
    is_idle: bool


class Deadline:
    """The timing of one member's steps and submissions. `read_time` returns the RoundTime of a round."""

    def __init__(
        self, read_time: Callable[[int], RoundTime], clock: Callable[[], float] = time.monotonic
    ) -> None:
        self._read_time, self._clock = read_time, clock
        self.submission_seconds = 0.0
        self.begin_round(0)

    def begin_round(self, round_number: int) -> None:
        self._round_number = round_number
        self._step_time = self._poll_time = self._clock()
        self._training_seconds = 0.0

    def read_training_seconds(self) -> float:
        """Return for how long the member can train without interruption, and still submit in time."""
        round_time = self._read_time(self._round_number)
        # Members that all start just before the deadline get more time, by finishing after it.
        seconds_left = max(round_time.seconds_left, round_time.is_idle * round_time.deadline_seconds / 2)
        return max(0.0, seconds_left - self._compute_reserve(round_time))

    def is_update_due(self) -> bool:
        """Return whether another step would make the update late. Call it after each step."""
        now = self._clock()
        step_seconds, self._step_time = _STEP_TIME_FACTOR * (now - self._step_time), now
        interval = min(self._training_seconds - step_seconds, _MAX_POLL_INTERVAL_SECONDS)
        if now - self._poll_time < max(interval, _MIN_POLL_INTERVAL_SECONDS):
            return False
        try:
            round_time = self._read_time(self._round_number)
        except UnavailableError as error:
            _logger.warning(
                "round %d: training continues without its deadline: %s", self._round_number, error
            )
            self._step_time = self._poll_time = self._clock()
            self._training_seconds = _MAX_POLL_INTERVAL_SECONDS
            return False
        self._poll_time = now
        self._training_seconds = round_time.seconds_left - self._compute_reserve(round_time)
        return self._training_seconds < step_seconds and not round_time.is_idle

    def _compute_reserve(self, round_time: RoundTime) -> float:
        """A submission that waited for an outage, or a short deadline, must leave time for training."""
        reserve = max(
            _MIN_RESERVE_SECONDS,
            _RESERVED_ROUND_FRACTION * round_time.deadline_seconds,
            _SUBMISSION_TIME_FACTOR * self.submission_seconds,
        )
        return min(reserve, _MAX_RESERVED_ROUND_FRACTION * round_time.deadline_seconds)
