"""Requests to validators, any f of which may be down, slow or lying. Only a cancellation ends the retries."""

import asyncio
import math
import time
import zlib
from collections import Counter
from collections.abc import AsyncGenerator, Awaitable, Callable
from typing import Any, TypeVar

from fedvault.errors import FedvaultError, InvalidInputError, RefusedError, UnavailableError
from fedvault.formats.config import Config, Endpoint
from fedvault.formats.thresholds import compute_fault_limit
from fedvault.network.pool import ConnectionPool, UnexpectedServerKeyError
from fedvault.remote.transfers import Transfers
from fedvault.runtime.tasks import start_tasks
from fedvault.transfers.scheduler import Job, Source

T = TypeVar("T")

LONG_POLL_COUNT = 2
LONG_POLL_MS = 30_000
REPLY_TIMEOUT_SECONDS = 30.0
RETRY_SECONDS = 0.25


class Refusals:
    """The count of the validators' refusals of one request.

    Raises a refusal once `required_count` validators have sent its code.
    """

    def __init__(self, required_count: int) -> None:
        self._required_count = required_count
        self._codes: dict[Endpoint, str] = {}

    def add(self, endpoint: Endpoint, error: FedvaultError) -> None:
        if isinstance(error, RefusedError | InvalidInputError):
            self._codes[endpoint] = error.code
            if Counter(self._codes.values())[error.code] >= self._required_count:
                raise error


class ValidatorPool:
    """A client's calls to the validators, and the order in which it asks them.

    `organization`'s own validator is asked first, until another one answers sooner.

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
        self._requests = Transfers(pool)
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
        ask_times: dict[Endpoint, float] = {}
        long_polls: set[Endpoint] = set()

        def list_sources(job: Job) -> list[Source]:
            """Return the idle validator that was asked longest ago, also if it has been tried."""
            job.tried.clear()
            idle = [item for item in self.endpoints if not job.running or Source(0, item) not in job.running]
            return [Source(0, min(idle, key=lambda item: ask_times.get(item, -math.inf)))] if idle else []

        async def ask_validator(source: Source) -> T:
            endpoint, now = source.peer, time.monotonic()
            ask_times[endpoint] = max(now, ask_times.get(endpoint, -math.inf) + RETRY_SECONDS)
            if ask_times[endpoint] > now:
                await asyncio.sleep(ask_times[endpoint] - now)
            if len(long_polls) < LONG_POLL_COUNT:
                long_polls.add(endpoint)
            try:
                result = await attempt(
                    endpoint, LONG_POLL_MS if endpoint in long_polls else int(hedge_seconds * 1000)
                )
            finally:
                long_polls.discard(endpoint)
            if result is None:
                raise UnavailableError(f"{endpoint.address} has no answer yet")
            self.endpoints = sorted(self.endpoints, key=lambda other: other != endpoint)
            return result

        job = Job(1, 0, list_sources, hedge_seconds)
        results = await self._requests.run_job(
            job, ask_validator, lambda source, error: refusals.add(source.peer, error)
        )
        return results[0]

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
