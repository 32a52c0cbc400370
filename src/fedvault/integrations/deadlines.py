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
_MIN_POLL_INTERVAL_SECONDS = 1.0
# A proposal can end a round before its deadline.
_MAX_POLL_INTERVAL_SECONDS = 60.0

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class RoundTime:
    seconds_left: float
    deadline_seconds: float

    @property
    def is_counting_down(self) -> bool:
        """An idle or paused round keeps its whole time. Validators round it to milliseconds."""
        return self.seconds_left < self.deadline_seconds - 0.001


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

    def begin_training(self) -> None:
        """Keep an evaluation of the global model out of the first step's duration."""
        self._step_time = self._clock()

    def read_training_seconds(self) -> float:
        """Return for how long the member can train without interruption, and still submit in time."""
        return max(0.0, self._subtract_reserve(self._read_time(self._round_number)))

    def is_update_due(self) -> bool:
        """Return whether another step could make the update late. Call it after each step."""
        now = self._clock()
        step_seconds, self._step_time = _STEP_TIME_FACTOR * (now - self._step_time), now
        interval = min(self._training_seconds - step_seconds, _MAX_POLL_INTERVAL_SECONDS)
        if now - self._poll_time < max(interval, _MIN_POLL_INTERVAL_SECONDS):
            return False
        try:
            round_time = self._read_time(self._round_number)
        except UnavailableError as error:
            _logger.warning("round %d: cannot read the time left: %s", self._round_number, error)
            self._step_time = self._poll_time = self._clock()
            self._training_seconds = _MAX_POLL_INTERVAL_SECONDS
            return False
        self._poll_time, self._training_seconds = now, self._subtract_reserve(round_time)
        return self._training_seconds < step_seconds and round_time.is_counting_down

    def _subtract_reserve(self, round_time: RoundTime) -> float:
        share = _RESERVED_ROUND_FRACTION * round_time.deadline_seconds
        reserve = min(max(share, _MIN_RESERVE_SECONDS), _MAX_RESERVE_SECONDS)
        reserve = max(reserve, _SUBMISSION_TIME_FACTOR * self.submission_seconds)
        return round_time.seconds_left - min(
            reserve, _MAX_RESERVED_ROUND_FRACTION * round_time.deadline_seconds
        )
