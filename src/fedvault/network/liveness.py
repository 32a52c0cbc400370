"""The end-to-end ping. A proxy answers TCP probes, so only the peer's bytes prove it alive (journal/531).

Each end checks its connection every `ping_interval`, or every `idle_ping_interval` while it expects nothing.
At a check, a server sends PING if the client has sent last. A client does the same, but only during a call
or at an idle check. Any byte counts as an answer, so no ping has to overtake bulk data.

Silence is the sum of the intervals that were checked, so a pause of this process adds at most one.
"""

import asyncio
from collections.abc import Callable
from contextvars import Context, copy_context
from weakref import WeakValueDictionary

from fedvault.network.limits import Limits

# Checks are rounded to this fraction of their interval, so that many connections share one wakeup.
TIMER_STEPS_PER_INTERVAL = 4


class _SharedTimer:
    """One timer of the event loop for all `checks` that are due at `time`. Each call moves a check."""

    __slots__ = ("__weakref__", "_key", "_loop", "checks")

    def __init__(self, loop: asyncio.AbstractEventLoop, time: float) -> None:
        self.checks: dict[Liveness, Context] = {}
        self._loop, self._key = loop, (loop, time)
        loop.call_at(time, self._start_checks, context=Context())
        _timers[self._key] = self

    def _start_checks(self) -> None:
        del _timers[self._key]
        for liveness, context in self.checks.items():
            self._loop.call_soon(liveness.run_check, self, context=context)


# A timer is referenced by its loop until it is due, also if it has no check left.
_timers = WeakValueDictionary[tuple[asyncio.AbstractEventLoop, float], _SharedTimer]()


class Liveness:
    """The timer of one connection's checks, and what has been sent and received between them."""

    __slots__ = (
        "_check",
        "_has_input",
        "_limits",
        "_timer",
        "has_sent_last",
        "idle_check_count",
        "is_idle",
        "silent_seconds",
    )

    def __init__(self, limits: Limits) -> None:
        self._limits = limits
        self._check: Callable[[], None] | None = None
        self._timer: _SharedTimer | None = None
        self._has_input = self.has_sent_last = self.is_idle = False
        # Since the last input: the time for which some was expected, and the checks for which none was.
        self.silent_seconds, self.idle_check_count = 0.0, 0

    def start(self, check: Callable[[], None]) -> None:
        """`check` calls `count_silence`, and then `schedule_check` or `stop`."""
        self._check = check
        self.schedule_check(is_idle=False)

    def stop(self) -> None:
        if self._timer:
            del self._timer.checks[self]
        self._check = self._timer = None

    def run_check(self, timer: _SharedTimer) -> None:
        if timer is self._timer and self._check:
            self._check()

    def schedule_check(self, *, is_idle: bool) -> None:
        self.is_idle = is_idle
        if self._check is None:
            return
        if self._timer:
            del self._timer.checks[self]
        delay = self._limits.idle_ping_interval if is_idle else self._limits.ping_interval
        loop, step = asyncio.get_running_loop(), delay / TIMER_STEPS_PER_INTERVAL
        # An idle check is rounded down, so the coarse step never delays it.
        time = (loop.time() + delay + (0 if is_idle else step / 2)) // step * step
        timer = self._timer = _timers.get((loop, time)) or _SharedTimer(loop, time)
        timer.checks[self] = copy_context()

    def record_input(self) -> None:
        self._has_input, self.has_sent_last = True, False
        if self.is_idle:
            self.schedule_check(is_idle=False)

    def record_output(self) -> None:
        self.has_sent_last = True
        if self.is_idle:
            self.schedule_check(is_idle=False)

    def count_silence(self) -> None:
        if self._has_input:
            self._has_input, self.silent_seconds, self.idle_check_count = False, 0.0, 0
        elif self.is_idle:
            self.idle_check_count += 1
        else:
            self.silent_seconds += self._limits.ping_interval
