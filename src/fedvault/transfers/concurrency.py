"""How many concurrent transfers fill a link whose connections are each slower than it (journal/325).

Packet loss under CUBIC, a proxy or a small socket buffer limits each connection. A transfer's duration cannot
distinguish that from a slow link, but the total rate at different counts of transfers can.
"""

import math
import statistics
from collections import deque

from fedvault.transfers.estimates import SAMPLE_COUNT

# A connection's rate adapts slowly, so fewer transfers leave the link idle, whatever their size.
MIN_TRANSFER_COUNT = 6
# Level n has about MIN_TRANSFER_COUNT * 2**n transfers.
MAX_LEVEL = 4
# A smaller ratio between the rates of two levels does not justify the longer queue.
MIN_RATE_GAIN = 1.2


class ConcurrencySearch:
    """The search for the lowest `transfer_count` at which the total rate is near its maximum.

    It measures only while the scheduler's window is full, because otherwise the demand limits the rate.
    """

    def __init__(self) -> None:
        # The level and the rate of the latest intervals.
        self._samples: deque[tuple[int, float]] = deque(maxlen=SAMPLE_COUNT)
        self._level = self._best_level = 0
        self._restart_interval()

    @property
    def transfer_count(self) -> int:
        return MIN_TRANSFER_COUNT << self._level

    def _restart_interval(self) -> None:
        self._seconds = self._transfer_seconds = 0.0
        self._byte_count = self._completion_count = 0

    def record_busy_time(self, seconds: float, transfer_count: int) -> None:
        self._seconds += seconds
        self._transfer_seconds += seconds * transfer_count

    def record_unused_window(self) -> None:
        """End a trial of a higher level, which a short download could otherwise never refute."""
        self._level = min(self._level, self._best_level)
        self._restart_interval()

    def record_completion(self, byte_count: int, window_seconds: float) -> None:
        """`window_seconds` is the duration of a transfer if the scheduler's window fills the link."""
        self._byte_count += byte_count
        self._completion_count += 1
        if not self._seconds:
            return
        mean_count = self._transfer_seconds / self._seconds
        if self._completion_count < max(SAMPLE_COUNT, 2 * mean_count):
            return
        level = min(max(round(math.log2(mean_count / MIN_TRANSFER_COUNT)), 0), MAX_LEVEL)
        self._samples.append((level, self._byte_count / self._seconds))
        mean_seconds = self._transfer_seconds / self._completion_count
        if mean_count >= 2 * MIN_TRANSFER_COUNT and mean_seconds < 2 * window_seconds:
            # The window already uses a fast link well, and a trial would overflow that link's queue.
            self._level = 0
        else:
            self._select_level()
        self._restart_interval()

    def _select_level(self) -> None:
        """Select the best level, or an adjacent one that has no sample. The lower one costs less to try."""
        rates = {
            level: statistics.fmean(rate for other, rate in self._samples if other == level)
            for level in dict(self._samples)
        }
        self._level = self._best_level = min(
            level for level, rate in rates.items() if rate * MIN_RATE_GAIN >= max(rates.values())
        )
        if self._level > 0 and self._level - 1 not in rates:
            self._level -= 1
        elif self._level < MAX_LEVEL and self._level + 1 not in rates:
            self._level += 1
