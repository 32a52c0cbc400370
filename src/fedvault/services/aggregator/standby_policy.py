"""Which aggregators work at once, and when the others catch up.

The first `aggregator_threshold` responsive aggregators are active. A standby processes the same inputs, but
yields while every active one reports that it is busy. Detecting a failure only saves time: a correct
active aggregator stops reporting when it is done, and the standbys then proceed whatever the others claim.
"""

import asyncio
import math
import os
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager

from fedvault.formats.config import Endpoint
from fedvault.services.aggregator.context import AggregatorContext
from fedvault.services.aggregator.messages import AggregatorHeartbeat

# With "1", no aggregator is a standby. The loss of one then delays no round, but a burst on shared hardware
# takes longer (journal/05). Turn it on if each aggregator has its own machine and the storage nodes' links
# have room for every aggregator's reads.
ALL_ACTIVE_VARIABLE = "FEDVAULT_ALL_AGGREGATORS_ACTIVE"

REPORT_INTERVAL_SECONDS = 0.1
REPORT_TIMEOUT_SECONDS = 0.5
OPEN_HEARTBEAT_TIMEOUT_SECONDS = 3.0
CLOSED_HEARTBEAT_TIMEOUT_SECONDS = 0.6


class StandbyPolicy:
    """For one round."""

    def __init__(
        self,
        context: AggregatorContext,
        closed: asyncio.Event,
        read_clock: Callable[[], float] = time.monotonic,
    ) -> None:
        self._context, self._closed, self._read_clock = context, closed, read_clock
        self._announcement_time = self._read_clock()
        self._close_time: float | None = None
        self._busy_times: dict[str, float] = {}
        self._report_deadlines: dict[str, float] = {}
        self._job_count = 0
        self._is_reporting = False

    def _get_endpoints(self) -> dict[str, Endpoint]:
        aggregators = self._context.ledger.head.config.active_aggregators
        return {name: aggregator.endpoint for name, aggregator in aggregators.items()}

    def _list_active(self) -> list[str]:
        context, now = self._context, self._read_clock()
        responsive = [
            name
            for name, endpoint in self._get_endpoints().items()
            if name == context.home.name
            or (not context.pool.is_down(endpoint) and now < self._report_deadlines.get(name, math.inf))
        ]
        return responsive[: context.ledger.head.config.aggregator_threshold]

    @property
    def is_active(self) -> bool:
        return os.environ.get(ALL_ACTIVE_VARIABLE) == "1" or self._context.home.name in self._list_active()

    def handle_report(self, sender: str, is_busy: bool) -> None:
        if is_busy:
            self._busy_times[sender] = self._read_clock()
            self._report_deadlines[sender] = self._read_clock() + REPORT_TIMEOUT_SECONDS
        else:
            self._report_deadlines.pop(sender, None)

    def expect_reports(self) -> None:
        """Call when an update is announced: the active aggregators have that announcement too."""
        now = self._read_clock()
        self._announcement_time = now
        for name in self._list_active():
            self._report_deadlines.setdefault(name, now + REPORT_TIMEOUT_SECONDS)

    def _send_reports(self) -> None:
        self._is_reporting = self._job_count > 0
        is_later = False
        for name, endpoint in self._get_endpoints().items():
            if is_later:
                self._context.pool.notify(endpoint, AggregatorHeartbeat(self._is_reporting))
            is_later = is_later or name == self._context.home.name
        if self._is_reporting:
            asyncio.get_running_loop().call_later(REPORT_INTERVAL_SECONDS, self._send_reports)

    @contextmanager
    def report_busy(self) -> Iterator[None]:
        self._job_count += 1
        if not self._is_reporting:
            self._send_reports()
        try:
            yield
        finally:
            self._job_count -= 1

    async def wait_for_heartbeat_timeout(self, names: Sequence[str], timeout_seconds: float) -> None:
        """Return once none of `names` has reported for `timeout_seconds`, counted from this call."""
        last_time = self._read_clock()
        while (remaining := last_time + timeout_seconds - self._read_clock()) > 0:
            await asyncio.sleep(remaining)
            last_time = max([last_time, *(self._busy_times.get(name, 0.0) for name in names)])

    async def wait_for_activation(self) -> None:
        while not self.is_active:
            report_time = min(self._busy_times.get(name, 0.0) for name in self._list_active())
            busy_time = max(report_time, self._announcement_time)
            now = self._read_clock()
            if self._closed.is_set():
                self._close_time = self._close_time or now
            if (
                now - busy_time > OPEN_HEARTBEAT_TIMEOUT_SECONDS
                or now - max(busy_time, self._close_time or now) > CLOSED_HEARTBEAT_TIMEOUT_SECONDS
            ):
                return
            await asyncio.sleep(REPORT_INTERVAL_SECONDS)
