"""What the completed transfers in one direction say about the own link and about the peers."""

import statistics
from collections import deque

from fedvault.formats.config import Endpoint

SAMPLE_COUNT = 16
# Transfers complete in bursts, so a shorter interval overestimates the rate.
RATE_INTERVAL_SECONDS = 0.5
# A lower rate shrinks the window, which lowers the next rate, so the samples span more than a round.
RATE_SAMPLE_COUNT = 256
FAILURE_MEMORY_SECONDS = 30.0
FAILURE_COST = 100.0
# A slow link outlasts the pause between two rounds.
SLOWNESS_MEMORY_SECONDS = 1800.0
# Below this ratio to the typical duration, a difference between peers is noise or distance.
MIN_SLOWNESS = 2.0
SLOWNESS_SAMPLE_WEIGHT = 0.5


def _get_host(peer: Endpoint) -> str:
    return peer.address.rpartition(":")[0]


class LinkEstimates:
    """The own link's rate, the typical duration of a transfer, and which peers are slow or have failed."""

    def __init__(self) -> None:
        # The seconds and the bytes of the latest transfers.
        self.samples: deque[tuple[float, int]] = deque(maxlen=SAMPLE_COUNT)
        self._typical_seconds: dict[int, float] = {}
        self._rates: deque[float] = deque(maxlen=RATE_SAMPLE_COUNT)
        # The highest recent rate. A lower one shows only that the peers or the demand were the limit.
        self.byte_rate: float | None = None
        self._interval_seconds, self._interval_bytes = 0.0, 0
        self._failure_times: dict[Endpoint, float] = {}
        # By host, whose processes share a link: the time of the latest sample, and the moving average.
        self._slowness: dict[str, tuple[float, float]] = {}

    def get_typical_seconds(self, byte_count: int) -> float:
        """Return the median duration of a transfer of `byte_count` bytes. Needs a sample."""
        if byte_count not in self._typical_seconds:
            durations = (seconds * max(1.0, byte_count / size) for seconds, size in self.samples)
            self._typical_seconds[byte_count] = statistics.median_high(durations)
        return self._typical_seconds[byte_count]

    def record_busy_time(self, seconds: float) -> None:
        self._interval_seconds += seconds

    def record_duration(self, peer: Endpoint, byte_count: int, seconds: float, now: float) -> None:
        """Compare a transfer that has taken at least `seconds` with the typical one."""
        if len(self.samples) >= SAMPLE_COUNT // 2 and (typical := self.get_typical_seconds(byte_count)):
            average = self.get_slowness(peer, now)
            average += SLOWNESS_SAMPLE_WEIGHT * (seconds / typical - average)
            self._slowness[_get_host(peer)] = now, average

    def record_completion(self, peer: Endpoint, byte_count: int, seconds: float, now: float) -> None:
        self.record_duration(peer, byte_count, seconds, now)
        self.samples.append((seconds, byte_count))
        self._typical_seconds.clear()
        self._interval_bytes += byte_count
        if self._interval_seconds >= RATE_INTERVAL_SECONDS:
            self._rates.append(self._interval_bytes / self._interval_seconds)
            self.byte_rate = max(self._rates)
            self.restart_interval()

    def restart_interval(self) -> None:
        self._interval_seconds, self._interval_bytes = 0.0, 0

    def record_failure(self, peer: Endpoint, now: float) -> None:
        self._failure_times[peer] = now

    def has_failed(self, peer: Endpoint, now: float) -> bool:
        failure_time = self._failure_times.get(peer)
        return failure_time is not None and now < failure_time + FAILURE_MEMORY_SECONDS

    def get_slowness(self, peer: Endpoint, now: float) -> float:
        sample_time, slowness = self._slowness.get(_get_host(peer), (now, 1.0))
        return slowness if now < sample_time + SLOWNESS_MEMORY_SECONDS else 1.0

    def get_cost(self, peer: Endpoint, now: float) -> float:
        """Return the expected duration of a transfer with `peer`, relative to the typical one."""
        slowness = self.get_slowness(peer, now)
        cost = slowness if slowness >= MIN_SLOWNESS else 1.0
        # A silent peer makes its whole host look slow, and must still cost more than the host's other peers.
        return cost * FAILURE_COST if self.has_failed(peer, now) else cost
