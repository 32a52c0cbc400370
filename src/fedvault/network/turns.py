"""How peers share the time of an event loop (journal/355, journal/375).

A party is an organization for a server, and a server's address for a client. A party within its share is
served at once. The others take turns, one in each iteration of the loop, and the one with the least usage is
first. So no time stays unused, and no backlog delays another's work.
"""

import asyncio
import math
import time
import types
from collections.abc import Callable, Coroutine, Generator
from functools import partial
from typing import Any, TypeVar

from fedvault.runtime.tasks import gather_all

T = TypeVar("T")

# Usage decays exponentially with this time constant, so all usages together stay below it.
DECAY_SECONDS = 4.0
# The time is divided equally among the parties, and into at least this many shares.
MIN_SHARE_COUNT = 40
_MIN_USAGE_SECONDS = 1e-9
_NEVER = -math.inf


async def run_outside_turns(coroutine: Coroutine[Any, Any, T]) -> T:
    """Await `coroutine` in its own task, which is not charged and never waits for a turn.

    A handler needs this to hold a lock that other parties share, or they would wait for its party's backlog.
    """
    (result,) = await gather_all([coroutine])
    return result


class TurnQueue:
    """The recent usage of the event loop by each party, and the work that waits for a turn."""

    def __init__(self, read_clock: Callable[[], float] = time.monotonic) -> None:
        self.read_clock = read_clock
        # By party: the time at which its usage decays to 1 s. A later time means a higher usage.
        self._decay_times: dict[str, float] = {}
        # A usage of one share has its decay time this long after the present. It is negative.
        self._share_offset = 0.0
        self._update_share()
        self._waiters: dict[str, dict[asyncio.Future[None], None]] = {}
        self._is_grant_scheduled = False

    def _update_share(self) -> None:
        share_seconds = DECAY_SECONDS / max(MIN_SHARE_COUNT, len(self._decay_times))
        self._share_offset = DECAY_SECONDS * math.log(share_seconds)

    def charge_time(self, party: str, seconds: float) -> None:
        """A negative `seconds` refunds earlier usage."""
        self._add_usage(party, seconds, self.read_clock())

    def _add_usage(self, party: str, seconds: float, now: float) -> None:
        decay_time = self._decay_times.get(party, _NEVER)
        usage = math.exp((decay_time - now) / DECAY_SECONDS) + seconds
        if usage < _MIN_USAGE_SECONDS:
            usage = _MIN_USAGE_SECONDS
        self._decay_times[party] = now + DECAY_SECONDS * math.log(usage)
        if decay_time is _NEVER:
            self._update_share()

    def remove_party(self, party: str) -> None:
        self._decay_times.pop(party, None)
        self._update_share()

    def start_step(self, party: str, is_exempt: bool = False) -> float | None:
        """Return the start time for `finish_step`, or None if `party` must first wait for a turn."""
        now = self.read_clock()
        return now if is_exempt or self._decay_times.get(party, _NEVER) <= now + self._share_offset else None

    def finish_step(self, party: str, start_time: float) -> None:
        now = self.read_clock()
        self._add_usage(party, now - start_time, now)

    def request_turn(self, party: str) -> asyncio.Future[None]:
        """Return a future whose completion permits one step of work. Cancel it to leave the queue."""
        turn: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._waiters.setdefault(party, {})[turn] = None
        turn.add_done_callback(partial(self._remove_waiter, party))
        self._schedule_grant()
        return turn

    def _remove_waiter(self, party: str, turn: asyncio.Future[None]) -> None:
        del self._waiters[party][turn]
        if not self._waiters[party]:
            del self._waiters[party]

    def _schedule_grant(self) -> None:
        if not self._is_grant_scheduled:
            self._is_grant_scheduled = True
            asyncio.get_running_loop().call_soon(self._grant_turn)

    def _grant_turn(self) -> None:
        """The callbacks of the granted turns precede the next grant, which therefore sees their charge."""
        self._is_grant_scheduled = False
        if not self._waiters:
            return
        share_decay_time = self.read_clock() + self._share_offset
        over_share = {
            party: decay_time
            for party in self._waiters
            if (decay_time := self._decay_times.get(party, _NEVER)) > share_decay_time
        }
        # A party that has regained its share does not compete, or a cheap backlog would take every turn.
        parties = [party for party in self._waiters if party not in over_share]
        if over_share:
            parties.append(min(over_share, key=over_share.__getitem__))
        for party in parties:
            if not (turn := next(iter(self._waiters[party]))).done():
                turn.set_result(None)
        self._schedule_grant()

    async def run_in_turns(
        self, party: str, coroutine: Coroutine[Any, Any, T], *, starts_at_once: bool = False
    ) -> T:
        """Await `coroutine`, and charge the time between each two of its suspensions to `party`.

        A cancellation also waits for a turn. Unless `starts_at_once`, it may precede the first step.
        """
        return await self._run_steps(party, coroutine, starts_at_once)

    @types.coroutine
    def _run_steps(
        self, party: str, coroutine: Coroutine[Any, Any, T], is_exempt: bool
    ) -> Generator[Any, None, T]:
        error: BaseException | None = None
        while True:
            while (start_time := self.start_step(party, is_exempt)) is None:
                try:
                    yield from self.request_turn(party)
                    is_exempt = True
                except asyncio.CancelledError as cancellation:
                    error = cancellation
            try:
                awaited = coroutine.send(None) if error is None else coroutine.throw(error)
            except StopIteration as stop:
                result: T = stop.value
                return result
            finally:
                error, is_exempt = None, False
                self.finish_step(party, start_time)
            try:
                yield awaited
            except (Exception, asyncio.CancelledError) as raised:
                error = raised
