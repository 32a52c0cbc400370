"""Which validators do not answer an echo. A paused process keeps its connections open (journal/2730)."""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress

from fedvault.errors import FedvaultError
from fedvault.formats.config import Endpoint
from fedvault.network.pool import ConnectionPool
from fedvault.runtime.tasks import start_background_task, start_tasks

# An echo is late after this time plus two round trips.
MIN_SILENCE_SECONDS = 0.1
# This only bounds an echo's task, because the pool reports a silent server as down much earlier.
ECHO_TIMEOUT_SECONDS = 30.0


class SilenceDetector:
    """The validators whose echo is late. One leaves `silent` as soon as its echo is answered or fails.

    No reply of another validator adds one to `silent`. Each of `listeners` is called after an addition.
    """

    def __init__(self, pool: ConnectionPool, list_validators: Callable[[], Sequence[Endpoint]]) -> None:
        self._pool, self._list_validators = pool, list_validators
        self._checked: set[Endpoint] = set()
        self.silent: set[Endpoint] = set()
        self.listeners: set[Callable[[], None]] = set()

    def start_check(self, endpoint: Endpoint) -> None:
        """Send an echo if `endpoint` is connected. A tunnel's queue would delay it, so that has no check."""
        round_trip = self._pool.get_round_trip(endpoint)
        if round_trip and endpoint not in self._checked and not self._pool.has_tunnels():
            self._checked.add(endpoint)
            start_background_task(self._run_check(endpoint, MIN_SILENCE_SECONDS + 2 * round_trip))

    async def _exchange_echo(self, endpoint: Endpoint) -> None:
        with suppress(FedvaultError):
            await self._pool.measure_echo(endpoint, ECHO_TIMEOUT_SECONDS)

    async def _run_check(self, endpoint: Endpoint, timeout: float) -> None:
        try:
            async with start_tasks(self._exchange_echo(endpoint)) as (echo,):
                # A pause of this process must not count as the peer's silence, and ends only one wait.
                for _ in range(2):
                    await asyncio.wait([echo], timeout=timeout / 2)
                # The answer may be queued behind a long reply.
                if not (echo.done() or self._pool.is_receiving_message(endpoint)):
                    self._add_silent_endpoint(endpoint)
                await echo
        finally:
            self._checked.discard(endpoint)
            self.silent.discard(endpoint)

    def _add_silent_endpoint(self, endpoint: Endpoint) -> None:
        """Validators often fail together, so the first silent one starts a check of all."""
        if not self.silent:
            for other in self._list_validators():
                self.start_check(other)
        self.silent.add(endpoint)
        for listener in self.listeners:
            listener()
