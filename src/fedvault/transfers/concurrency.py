"""How many concurrent transfers fill a link whose connections are each slower than it (journal/325).

Packet loss under CUBIC, a proxy or a small socket buffer limits each connection. One transfer's duration
cannot distinguish that from a slow link, but the total rate at different counts of transfers can.
"""

import math
from collections import deque
from typing import NamedTuple

from fedvault.transfers.estimates import SAMPLE_COUNT, SLOWNESS_MEMORY_SECONDS

# A connection's rate adapts slowly, so fewer transfers leave the link idle, whatever their size.
MIN_TRANSFER_COUNT = 6
# Level n has about MIN_TRANSFER_COUNT * 2**n transfers.
MAX_LEVEL = 4
# A smaller ratio between the rates of two levels does not justify the longer queue.
MIN_RATE_GAIN = 1.2


class _Sample(NamedTuple):
    end_time: float
    byte_count: int
    share_seconds: float


class ConcurrencySearch:
    """The search for the lowest `transfer_count` at which the total rate is near its maximum."""

    def __init__(self) -> None:
        self._samples: dict[int, deque[_Sample]] = {}
        self.transfer_count = MIN_TRANSFER_COUNT

    def record_completion(self, byte_count: int, seconds: float, share_seconds: float, now: float) -> None:
        """`share_seconds` is the sum of each interval of `seconds`, divided by the transfers then in flight.

        So `seconds / share_seconds` is their mean count, and `byte_count / share_seconds` their total rate.
        """
        if not (seconds > 0 and share_seconds > 0):
            return
        level = min(round(math.log2(seconds / share_seconds / MIN_TRANSFER_COUNT)), MAX_LEVEL)
        if level < 0:
            return
        self._samples = {
            key: samples
            for key, samples in self._samples.items()
            if now < samples[-1].end_time + SLOWNESS_MEMORY_SECONDS
        }
        self._samples.setdefault(level, deque(maxlen=2 * SAMPLE_COUNT)).append(
            _Sample(now, byte_count, share_seconds)
        )
        self.transfer_count = MIN_TRANSFER_COUNT << self._select_level()

    def _select_level(self) -> int:
        rates = {
            level: sum(item.byte_count for item in samples) / sum(item.share_seconds for item in samples)
            for level, samples in self._samples.items()
            if len(samples) >= SAMPLE_COUNT
        }
        if not rates:
            return 0
        level = min(key for key, rate in rates.items() if rate * MIN_RATE_GAIN >= max(rates.values()))
        if level == max(rates):
            return min(level + 1, MAX_LEVEL)
        # Without a sample at a lower level, nothing shows that this many transfers are needed.
        return level if level > min(rates) else 0
