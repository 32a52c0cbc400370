"""How a server shares the time of its event loop among organizations (journal/355).

An organization within its share is served at once. The others take turns, one in each iteration of the loop,
and the one with the least usage is first. So no time stays unused, and no backlog delays another's work.
"""

import asyncio
import math
import time
import types
from collections.abc import Callable, Coroutine, Generator, Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any, TypeVar

T = TypeVar("T")

# Usage decays exponentially with this time constant, so all usages together stay below it.
DECAY_SECONDS = 4.0
# The time is divided equally among the organizations, and into at least this many shares.
MIN_SHARE_COUNT = 40


class TurnQueue:
    """The recent usage of the event loop by each organization, and the work that waits for a turn."""

    def __init__(self, read_clock: Callable[[], float] = time.monotonic) -> None:
        self._read_clock = read_clock
        # By organization: the usage in seconds, and the time at which it had that value.
        self._usages: dict[str, tuple[float, float]] = {}
        self._waiters: dict[str, dict[asyncio.Future[None], None]] = {}
        self._is_grant_scheduled = False

    def _compute_usage(self, organization: str, now: float) -> float:
        seconds, update_time = self._usages.get(organization, (0.0, now))
        return seconds * math.exp((update_time - now) / DECAY_SECONDS)

    def charge_time(self, organization: str, seconds: float) -> None:
        now = self._read_clock()
        self._usages[organization] = self._compute_usage(organization, now) + seconds, now

    @contextmanager
    def charge_duration(self, organization: str) -> Iterator[None]:
        start_time = self._read_clock()
        try:
            yield
        finally:
            self.charge_time(organization, self._read_clock() - start_time)

    def is_over_share(self, organization: str) -> bool:
        share_seconds = DECAY_SECONDS / max(MIN_SHARE_COUNT, len(self._usages))
        return self._compute_usage(organization, self._read_clock()) > share_seconds

    def request_turn(self, organization: str) -> asyncio.Future[None]:
        """Return a future whose completion permits one step of work. Cancel it to leave the queue."""
        turn: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._waiters.setdefault(organization, {})[turn] = None
        turn.add_done_callback(partial(self._remove_waiter, organization))
        self._schedule_grant()
        return turn

    def _remove_waiter(self, organization: str, turn: asyncio.Future[None]) -> None:
        del self._waiters[organization][turn]
        if not self._waiters[organization]:
            del self._waiters[organization]

    def _schedule_grant(self) -> None:
        if not self._is_grant_scheduled:
            self._is_grant_scheduled = True
            asyncio.get_running_loop().call_soon(self._grant_turn)

    def _grant_turn(self) -> None:
        """The callbacks of the granted turn precede the next grant, which therefore sees their charge."""
        self._is_grant_scheduled = False
        if self._waiters:
            organization = min(self._waiters, key=partial(self._compute_usage, now=self._read_clock()))
            if not (turn := next(iter(self._waiters[organization]))).done():
                turn.set_result(None)
            self._schedule_grant()

    async def run_in_turns(self, organization: str, coroutine: Coroutine[Any, Any, T]) -> T:
        """Await `coroutine`, and charge the time between each two of its suspensions to `organization`.

        A cancellation also waits for a turn. It may reach `coroutine` before its first step.
        """
        return await self._run_steps(organization, coroutine)

    @types.coroutine
    def _run_steps(self, organization: str, coroutine: Coroutine[Any, Any, T]) -> Generator[Any, None, T]:
        error: BaseException | None = None
        while True:
            while self.is_over_share(organization):
                try:
                    yield from self.request_turn(organization)
                    break
                except asyncio.CancelledError as cancellation:
                    error = cancellation
            try:
                with self.charge_duration(organization):
                    awaited = coroutine.send(None) if error is None else coroutine.throw(error)
            except StopIteration as stop:
                result: T = stop.value
                return result
            finally:
                error = None
            try:
                yield awaited
            except (Exception, asyncio.CancelledError) as raised:
                error = raised
