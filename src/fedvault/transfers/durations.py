"""The progress of a transfer, and the typical duration with which it is compared (journal/681)."""

import math
import statistics
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

from fedvault.formats.config import Endpoint

MAX_SAMPLE_COUNT = 128
# Earlier transfers count as this many concurrent ones, whose majority shows that the conditions have changed.
HISTORY_WEIGHT = 3
TAIL_FRACTION = 0.15
# The assumed duration before any transfer has completed.
INITIAL_SECONDS, INITIAL_BYTE_RATE = 0.7, 5e6


@dataclass(slots=True)
class Transfer:
    peer: Endpoint
    byte_count: int
    start_time: float
    # When `delivered_bytes` last grew, or the bytes of an earlier transfer with the peer did.
    progress_time: float
    is_hedge: bool = False
    # Whether it is a hedge, or follows a failure.
    is_replacement: bool = False
    is_late: bool = False
    delivered_bytes: int = 0
    # The most undelivered bytes that the process has had on the link beside it, including its own.
    backlog_bytes: int = 0

    def project_seconds(self, now: float) -> float:
        """Return the whole duration at the mean rate so far."""
        if not self.delivered_bytes:
            return math.inf
        return (now - self.start_time) * self.byte_count / self.delivered_bytes


class _Sample(NamedTuple):
    end_time: float
    seconds: float
    byte_count: int
    round_trip: float

    def scale_seconds(self, byte_count: int) -> float:
        return self.seconds * max(1.0, byte_count / self.byte_count)


class Durations:
    """The latest completed transfer of each recent peer. A peer has one vote in every median."""

    def __init__(self) -> None:
        self._samples: dict[Endpoint, _Sample] = {}
        self._past_seconds: dict[int, float] = {}
        self._round_trip = 0.0

    @property
    def sample_count(self) -> int:
        return len(self._samples)

    def record_completion(self, transfer: Transfer, round_trip: float, now: float) -> None:
        self._samples.pop(transfer.peer, None)
        self._samples[transfer.peer] = _Sample(
            now, now - transfer.start_time, transfer.byte_count, round_trip
        )
        if len(self._samples) > MAX_SAMPLE_COUNT:
            del self._samples[next(iter(self._samples))]

    def count_completions(self, start_time: float) -> int:
        """Return the number of peers that have completed a transfer after `start_time`."""
        return sum(sample.end_time > start_time for sample in self._samples.values())

    def refresh_medians(self) -> None:
        """Include the latest completions in `get_past_seconds` and `compute_slowness`."""
        self._past_seconds.clear()
        self._round_trip = statistics.median([item.round_trip for item in self._samples.values()] or [0.0])

    def get_past_seconds(self, byte_count: int) -> float:
        """Return the median duration of the completed transfers, scaled to `byte_count`."""
        if byte_count not in self._past_seconds:
            durations = [item.scale_seconds(byte_count) for item in self._samples.values()]
            self._past_seconds[byte_count] = statistics.median_high(
                durations or [INITIAL_SECONDS + byte_count / INITIAL_BYTE_RATE]
            )
        return self._past_seconds[byte_count]

    def compute_slowness(self, transfer: Transfer, round_trip: float, now: float) -> float:
        """Return the ratio of the transfer's duration so far to the median, apart from what distance adds."""
        distance_factor = round_trip / self._round_trip if round_trip > self._round_trip > 0.001 else 1.0
        expected_seconds = distance_factor * self.get_past_seconds(transfer.byte_count)
        return (now - transfer.start_time) / expected_seconds if expected_seconds else 1.0

    def compute_typical_seconds(self, byte_count: int, running: Sequence[Transfer], now: float) -> float:
        """Return the expected duration of a new transfer beside `running`.

        That is the median among `running` and the transfers that completed beside them. If only a few are
        left, a duplicate has the link to itself, and it is the lower quartile.
        """
        past_seconds, start_time, durations = self.get_past_seconds(byte_count), now, {}
        for transfer in running:
            start_time, seconds = min(start_time, transfer.start_time), now - transfer.start_time
            # A younger transfer may be in slow start, and says nothing yet. Replacements are often the only
            # transfers left, so a few liars would be the majority.
            if seconds >= self.get_past_seconds(transfer.byte_count) and not transfer.is_replacement:
                seconds = transfer.project_seconds(now) if transfer.delivered_bytes else seconds
                durations[transfer.peer] = seconds * max(1.0, byte_count / transfer.byte_count)
        for peer, sample in self._samples.items():
            if sample.end_time > start_time:
                durations.setdefault(peer, sample.scale_seconds(byte_count))
        ordered = sorted([*durations.values(), *HISTORY_WEIGHT * [past_seconds]])
        return ordered[len(ordered) // (4 if len(running) < TAIL_FRACTION * len(ordered) else 2)]
