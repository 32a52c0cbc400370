"""Decides when a member must stop training for its update to be saved before the round closes."""

import logging
import time
from collections.abc import Callable
from dataclasses import dataclass

from fedvault.errors import UnavailableError

# The reserve for a submission: this fraction of the deadline within these bounds, or more if the last
# submission was slow. A submission that waited for an outage must still leave time for training.
_RESERVED_ROUND_FRACTION, _MIN_RESERVE_SECONDS, _MAX_RESERVE_SECONDS = 0.1, 3.0, 120.0
_SUBMISSION_TIME_FACTOR, _MAX_RESERVED_ROUND_FRACTION = 2, 0.5
_STEP_TIME_FACTOR = 1.5
# The time that training needs if it cannot be interrupted.
_MIN_TRAINING_ROUND_FRACTION = 0.25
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

    @property
    def can_grow(self) -> bool:
        """A round that is still idle at its deadline gets the whole of `deadline_seconds` again."""
        return self.is_idle and self.seconds_left < 0.99 * self.deadline_seconds


class Deadline:
    """The timing of one member's steps and submissions. `read_time` returns the RoundTime of a round."""

    def __init__(
        self,
        read_time: Callable[[int], RoundTime],
        sleep: Callable[[float], None],
        clock: Callable[[], float] = time.monotonic,
    ) -> None:
        self._read_time, self._sleep, self._clock = read_time, sleep, clock
        self.submission_seconds = 0.0
        self.begin_round(0)

    def begin_round(self, round_number: int) -> None:
        self._round_number = round_number
        self._step_time = self._poll_time = self._clock()
        self._training_seconds = 0.0

    def read_training_seconds(self) -> float:
        """Return for how long the member can train without interruption, and still submit in time."""
        self._poll_round(lambda round_time: _MIN_TRAINING_ROUND_FRACTION * round_time.deadline_seconds)
        return max(0.0, self._training_seconds)

    def is_update_due(self) -> bool:
        """Return whether another step would make the update late. Call it after each step."""
        now = self._clock()
        step_seconds, self._step_time = _STEP_TIME_FACTOR * (now - self._step_time), now
        interval = min(self._training_seconds - step_seconds, _MAX_POLL_INTERVAL_SECONDS)
        if now - self._poll_time < max(interval, _MIN_POLL_INTERVAL_SECONDS):
            return False
        try:
            round_time = self._poll_round(lambda round_time: step_seconds)
        except UnavailableError as error:
            _logger.warning("round %d: cannot read the time left: %s", self._round_number, error)
            self._step_time = self._poll_time = self._clock()
            self._training_seconds = _MAX_POLL_INTERVAL_SECONDS
            return False
        return self._training_seconds < step_seconds and not round_time.is_idle

    def _poll_round(self, get_needed_seconds: Callable[[RoundTime], float]) -> RoundTime:
        """Read the time left. While it is too short but can grow, wait for the deadline or for updates.

        Submitting then would cut every member short, and training on could miss the round (journal/261).
        """
        is_logged = False
        while True:
            round_time = self._read_time(self._round_number)
            self._step_time = self._poll_time = self._clock()
            self._training_seconds = round_time.seconds_left - self._compute_reserve(round_time)
            if self._training_seconds >= get_needed_seconds(round_time) or not round_time.can_grow:
                return round_time
            if not is_logged:
                _logger.warning("round %d is idle: waiting for its deadline to restart", self._round_number)
                is_logged = True
            self._sleep(_MIN_POLL_INTERVAL_SECONDS)

    def _compute_reserve(self, round_time: RoundTime) -> float:
        share = _RESERVED_ROUND_FRACTION * round_time.deadline_seconds
        reserve = min(max(share, _MIN_RESERVE_SECONDS), _MAX_RESERVE_SECONDS)
        reserve = max(reserve, _SUBMISSION_TIME_FACTOR * self.submission_seconds)
        return min(reserve, _MAX_RESERVED_ROUND_FRACTION * round_time.deadline_seconds)
