"""Requests to validators, any f of which may be down, slow or lying. Only a cancellation ends the retries."""

import asyncio
import itertools
import time
import zlib
from collections import Counter
from collections.abc import AsyncGenerator, Awaitable, Callable
from typing import Any, TypeVar

from fedvault.errors import FedvaultError, InvalidInputError, RefusedError
from fedvault.formats.config import Config, Endpoint, compute_fault_limit
from fedvault.network.pool import ConnectionPool, UnexpectedServerKeyError
from fedvault.runtime.tasks import cancel_tasks, start_tasks

T = TypeVar("T")

LONG_POLL_COUNT = 2
LONG_POLL_MS = 30_000
REPLY_TIMEOUT_SECONDS = 30.0
RETRY_SECONDS = 0.25


class Refusals:
    """Raises a refusal once `required_count` validators have sent its code."""

    def __init__(self, required_count: int) -> None:
        self._required_count = required_count
        self._codes: dict[Endpoint, str] = {}

    def add(self, endpoint: Endpoint, error: FedvaultError) -> None:
        if isinstance(error, RefusedError | InvalidInputError):
            self._codes[endpoint] = error.code
            if Counter(self._codes.values())[error.code] >= self._required_count:
                raise error


class ValidatorPool:
    """`organization`'s own validator is asked first, until another one answers sooner.

    `refresh_config(address)` is awaited when the server at a validator's address has another key.
    """

    def __init__(
        self,
        pool: ConnectionPool,
        organization: str,
        config: Config,
        refresh_config: Callable[[str], Awaitable[None]],
    ) -> None:
        self.pool, self._organization, self._refresh_config = pool, organization, refresh_config
        self._owners: dict[Endpoint, str] = {}
        self.endpoints: list[Endpoint] = []
        self.set_config(config)

    def set_config(self, config: Config) -> None:
        self._current = config.validator_endpoints
        self._owners |= {endpoint: name for name, endpoint in self._current.items()}
        names = list(self._current)
        is_member = self._organization in names
        start = names.index(self._organization) if is_member else zlib.crc32(self._organization.encode())
        endpoints = [self._current[names[(start + step) % len(names)]] for step in range(len(names))]
        if set(endpoints) != set(self.endpoints):
            self.endpoints = endpoints

    @property
    def honest_count(self) -> int:
        """The size of a set of validators that has a correct one."""
        return compute_fault_limit(len(self.endpoints)) + 1

    async def ask_any(
        self,
        attempt: Callable[[Endpoint, int], Awaitable[T | None]],
        hedge_seconds: float,
        refusal_count: int | None = None,
    ) -> T:
        """Return the first result of `attempt(endpoint, wait_ms)`, which verifies what it returns.

        The next validator is added after each failure or None, and every `hedge_seconds`. Only the first
        attempts are long polls, so that a long wait does not occupy every validator.
        """
        refusals = Refusals(refusal_count or self.honest_count)
        pending: dict[asyncio.Future[T | None], tuple[Endpoint, int]] = {}
        cycle_start = time.monotonic()
        try:
            for step in itertools.count():
                position = step % len(self.endpoints)
                if step and position == 0:
                    await asyncio.sleep(cycle_start + RETRY_SECONDS - time.monotonic())
                    cycle_start = time.monotonic()
                endpoint, waits = self.endpoints[position], dict(pending.values())
                if endpoint not in waits:
                    is_long = list(waits.values()).count(LONG_POLL_MS) < LONG_POLL_COUNT
                    wait_ms = LONG_POLL_MS if is_long else int(hedge_seconds * 1000)
                    pending[asyncio.ensure_future(attempt(endpoint, wait_ms))] = (endpoint, wait_ms)
                done, _ = await asyncio.wait(
                    pending, timeout=hedge_seconds, return_when=asyncio.FIRST_COMPLETED
                )
                for task in done:
                    endpoint, _ = pending.pop(task)
                    try:
                        result = task.result()
                    except FedvaultError as error:
                        refusals.add(endpoint, error)
                        continue
                    if result is not None:
                        self.endpoints = sorted(self.endpoints, key=lambda other: other != endpoint)
                        return result
            raise AssertionError("unreachable")
        finally:
            await cancel_tasks(pending)

    async def call(self, endpoint: Endpoint, request: Any, response_type: Any, wait_ms: int = 0) -> Any:
        """Call the validator that has, or had, `endpoint`."""
        endpoint = self._current.get(self._owners.get(endpoint, ""), endpoint)
        try:
            return await self.pool.call(
                endpoint, request, response_type, timeout=REPLY_TIMEOUT_SECONDS + wait_ms / 1000
            )
        except UnexpectedServerKeyError:
            await self._refresh_config(endpoint.address)
            raise

    async def ask_all(self, request: Any, response_type: Any) -> AsyncGenerator[Any, None]:
        """Yield one unverified reply from each validator, as they arrive. Use `contextlib.aclosing`."""
        refusals = Refusals(self.honest_count)

        async def ask(endpoint: Endpoint) -> Any:
            while True:
                try:
                    return await self.call(endpoint, request, response_type)
                except FedvaultError as error:
                    refusals.add(endpoint, error)
                await asyncio.sleep(2 * RETRY_SECONDS)

        async with start_tasks(*map(ask, self.endpoints)) as tasks:
            finished: asyncio.Queue[asyncio.Task[Any]] = asyncio.Queue()
            for task in tasks:
                task.add_done_callback(finished.put_nowait)
            for _ in tasks:
                yield (await finished.get()).result()
