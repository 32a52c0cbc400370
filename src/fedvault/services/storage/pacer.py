"""When background work may use the disk, the CPU and the link."""

import asyncio
import time
from collections.abc import Callable

IDLE_TIMEOUT_SECONDS = 0.5
POLL_SECONDS = 0.1
# Round traffic that never pauses must not starve repair, so it then gets the last part of each cycle.
MAX_PAUSE_SECONDS = 30.0
CYCLE_SECONDS = 40.0
# Work this slow does not disturb a round, so small blobs are repaired without waiting for a pause.
BUSY_BYTES_PER_SECOND = 250_000
MIN_COST_BYTES = 25_000


class Pacer:
    """A node is busy until IDLE_TIMEOUT_SECONDS after the last sign of round traffic."""

    def __init__(self, read_clock: Callable[[], float] = time.monotonic) -> None:
        self._read_clock = read_clock
        self._busy_since = self._traffic_until = self._phase_until = 0.0

    @property
    def _busy_until(self) -> float:
        return max(self._traffic_until, self._phase_until)

    def _compute_end_time(self, duration: float) -> float:
        now = self._read_clock()
        if now > self._busy_until:
            self._busy_since = now
        return now + duration + IDLE_TIMEOUT_SECONDS

    def record_round_traffic(self, duration: float = 0.0) -> None:
        """Record traffic on this node that is expected to last `duration` seconds."""
        self._traffic_until = max(self._traffic_until, self._compute_end_time(duration))

    def record_round_phase(self, duration: float) -> None:
        """Record the traffic that the round's state implies. It replaces the previous state's `duration`."""
        self._phase_until = self._compute_end_time(duration)

    @property
    def is_busy(self) -> bool:
        now = self._read_clock()
        return now < self._busy_until and (now - self._busy_since) % CYCLE_SECONDS < MAX_PAUSE_SECONDS

    async def wait_for_budget(self, byte_count: int, max_seconds: float = MAX_PAUSE_SECONDS) -> None:
        """Return when background work on `byte_count` bytes may start."""
        delay = min(max_seconds, max(byte_count, MIN_COST_BYTES) / BUSY_BYTES_PER_SECOND)
        deadline = self._read_clock() + delay
        while self.is_busy and (remaining := deadline - self._read_clock()) > 0:
            await asyncio.sleep(min(remaining, POLL_SECONDS))
