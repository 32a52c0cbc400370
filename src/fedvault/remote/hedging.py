"""When to duplicate a slow shard transfer, and which nodes to avoid afterwards."""

import time
from collections.abc import Callable

from fedvault.formats.config import Endpoint

SLOW_NODE_SECONDS = 30.0
# Until half of a group has completed, only a stall is hedged: on a slow link, a duplicate makes it slower.
FIRST_REPLY_SECONDS = 5.0
FIRST_REPLY_BYTES_PER_SECOND = 2_000_000
MIN_TRANSFER_BYTES_PER_SECOND = 100_000


def compute_transfer_timeout(byte_count: int) -> float:
    """Return the time after which a transfer has failed. Hedging replaces a slow one much sooner."""
    return 20.0 + byte_count / MIN_TRANSFER_BYTES_PER_SECOND


class HedgeTimer:
    """Times a group of equal transfers against each other, which adapts to any link speed and load.

    The rest are late once they have taken twice as long as the faster half, plus `slack_seconds`. The
    last few are late sooner: a fifth of the elapsed time, plus `slack_seconds`, after all the others.
    """

    def __init__(
        self,
        transfer_count: int,
        transfer_bytes: int,
        slack_seconds: float,
        read_clock: Callable[[], float] = time.monotonic,
    ) -> None:
        self._read_clock = read_clock
        self._start = self._read_clock()
        self._transfer_count = self._remaining_count = transfer_count
        self._slack_seconds = slack_seconds
        self._interval = FIRST_REPLY_SECONDS + transfer_count * transfer_bytes / FIRST_REPLY_BYTES_PER_SECOND
        self._deadline = self._start + self._interval

    def record_completion(self) -> None:
        self._remaining_count -= 1
        now = self._read_clock()
        if self._remaining_count == self._transfer_count // 2:
            self._interval = now - self._start + self._slack_seconds
            self._deadline = now + self._interval
        if self._remaining_count == self._transfer_count // 7:
            self._deadline = min(self._deadline, now + (now - self._start) / 5 + self._slack_seconds)

    def get_timeout(self) -> float:
        return max(0.0, self._deadline - self._read_clock())

    def restart(self) -> None:
        """Call after hedging; the next hedge comes after twice the interval."""
        self._interval *= 2
        self._deadline = self._read_clock() + self._interval


class NodeHealth:
    """Remembers the nodes that recently failed or lost against a hedge."""

    def __init__(self) -> None:
        self._suspect_until: dict[bytes, float] = {}

    def record_failure(self, endpoint: Endpoint) -> None:
        self._suspect_until[endpoint.public_key] = time.monotonic() + SLOW_NODE_SECONDS

    def is_suspect(self, endpoint: Endpoint) -> bool:
        return self._suspect_until.get(endpoint.public_key, 0.0) > time.monotonic()
