"""Requests to validators, any f of which may be down, slow or lying. Only a cancellation ends the retries."""

import asyncio
import math
import time
import zlib
from collections import defaultdict
from collections.abc import AsyncGenerator, Awaitable, Callable, Coroutine, Iterable, Mapping, Sequence
from itertools import islice
from typing import Any, TypeVar

from fedvault.errors import FedvaultError, InvalidInputError, RefusedError, UnavailableError
from fedvault.formats.config import Config, Endpoint
from fedvault.formats.requests import compute_reply_limit
from fedvault.formats.thresholds import compute_fault_limit, compute_quorum
from fedvault.ledger.access.refusals import (
    UNCONFIRMED_REFUSAL,
    ExitRefusalError,
    RefusalCause,
    find_agreed_exit,
    is_key_refusal,
)
from fedvault.network.pool import ANY_SERVER_KEY, ConnectionPool, UnexpectedServerKeyError
from fedvault.remote.silences import SilenceDetector
from fedvault.remote.transfers import Transfers
from fedvault.runtime.tasks import cancel_tasks, set_timeout_cause, start_background_task
from fedvault.transfers.scheduler import Job, Source

T = TypeVar("T")

LONG_POLL_COUNT = 2
LONG_POLL_MS = 30_000
# Beside the long polls, one short poll after another asks the others. Its interval grows with the wait.
SHORT_POLL_WAIT_FRACTION = 1 / 16
MAX_SHORT_POLL_SECONDS = 3.0
REPLY_TIMEOUT_SECONDS = 30.0
# A reply outlasts its timeout at this rate, because many can share a slow link.
MIN_REPLY_BYTES_PER_SECOND = 2_000
RETRY_SECONDS = 0.25
ROTATION_SECONDS = 1.0
# Replies are late after three times the median reply's duration plus the minimum, or after the maximum.
MIN_REPLY_HEDGE_SECONDS = 0.05
MAX_REPLY_HEDGE_SECONDS = 1.5
# A validator that has not replied after this time gets an echo, because a long poll hides its failure.
SILENCE_CHECK_SECONDS = 0.1
# The most silent validators that one call replaces, because on a full link all of them seem silent.
MAX_SILENCE_HEDGES = 3
REFUSAL_TYPES = (RefusedError, InvalidInputError)


def _read_loop_time() -> float:
    return asyncio.get_running_loop().time()


class _Refusals:
    """The validators' refusals of one request. `get_members` returns the members that now have a validator.

    Raises a refusal once more than f validators of the first or of the current set have sent its code. The
    refusal of a key names no height, so it needs a quorum of validators that are up to date, like a barrier.
    Only a removal is permanent, so more than f validators that name its proposal suffice.
    """

    def __init__(
        self, owners: Mapping[Endpoint, str], get_members: Callable[[], Mapping[str, Endpoint]]
    ) -> None:
        self._owners, self._get_members, self._first_members = owners, get_members, get_members()
        self._codes: dict[str, tuple[str, bool]] = {}
        self._messages: dict[str, str] = {}
        self._key_errors: dict[str, str] = {}

    def _record_key_error(self, endpoint: Endpoint, error: FedvaultError) -> None:
        """A refused client cannot learn later validator keys, so its timeout shows no lack of a quorum."""
        name, members = self._owners[endpoint], self._get_members()
        self._key_errors.pop(name, None)
        if isinstance(error, UnexpectedServerKeyError) and members.get(name) == endpoint:
            self._key_errors[name] = "has an unknown key"
        elif is_key_refusal(error) and UNCONFIRMED_REFUSAL not in str(error):
            self._key_errors[name] = "refuses this key"
        if len(self._key_errors.keys() & members.keys()) > compute_fault_limit(len(members)):
            errors = ", ".join(f"{name} {text}" for name, text in sorted(self._key_errors.items()))
            set_timeout_cause(f"this home may have no access, see `fedvault doctor`: {errors}", "timeout")

    def add(self, endpoint: Endpoint, error: FedvaultError) -> None:
        self._record_key_error(endpoint, error)
        if isinstance(error, REFUSAL_TYPES) and UNCONFIRMED_REFUSAL not in str(error):
            refuses_key = is_key_refusal(error)
            code = self._codes[self._owners[endpoint]] = error.code, refuses_key
            self._messages[self._owners[endpoint]] = str(error)
            for members in (self._first_members, self._get_members()):
                required_count = (
                    compute_quorum(len(members)) if refuses_key else compute_fault_limit(len(members)) + 1
                )
                names = [name for name in members if self._codes.get(name) == code]
                removals = (text for name in names if RefusalCause.REMOVED in (text := self._messages[name]))
                agreed_removal = find_agreed_exit(removals, compute_fault_limit(len(members)))
                if agreed_removal or len(names) >= required_count:
                    raise self._merge_errors(error, names, len(members))

    def _merge_errors(
        self, error: FedvaultError, names: Sequence[str], validator_count: int
    ) -> FedvaultError:
        message = self._merge_messages(names, validator_count)
        messages = [self._messages[name] for name in names]
        agreed_exit = find_agreed_exit(messages, compute_fault_limit(validator_count))
        # Another refusal may quote a member's text, and so any description.
        if agreed_exit and is_key_refusal(error):
            exit_error = ExitRefusalError(message, error.code)
            exit_error.proposal_digest, exit_error.executed_index = agreed_exit
            return exit_error
        return type(error)(message, error.code)

    def _merge_messages(self, names: Sequence[str], validator_count: int) -> str:
        """Return a message that more than f of the validators `names` sent, or else each with its senders."""
        senders = defaultdict(list)
        for name in names:
            senders[self._messages[name]].append(name)
        for message, agreeing in senders.items():
            if len(agreeing) > compute_fault_limit(validator_count):
                return message
        claims = (f"according to {', '.join(items)}: {message}" for message, items in senders.items())
        return "\n".join(["the validators refuse the request, with different messages", *claims])


class _Rotation:
    """A round-robin selection of at most one endpoint in each ROTATION_SECONDS, from `start_time` on."""

    def __init__(self, start_time: float) -> None:
        self._due_time, self._count = start_time, 0

    def select_due_endpoint(self, endpoints: Sequence[Endpoint]) -> Endpoint | None:
        if not endpoints or (now := time.monotonic()) < self._due_time:
            return None
        self._due_time, self._count = now + ROTATION_SECONDS, self._count + 1
        return endpoints[self._count % len(endpoints)]


class ValidatorPool:
    """A client's calls to the validators, and the order in which it asks them.

    `endpoints` starts with `organization`'s own validator, or with one that its name selects. No reply
    changes that order, which `ask_any` uses.

    `adopt_head(endpoint, min_height)` adopts that server's head if it has `min_height`, and never fails.
    `bootstrap_addresses` are asked for their head while a validator is unreachable.
    """

    def __init__(
        self,
        pool: ConnectionPool,
        organization: str,
        config: Config,
        adopt_head: Callable[[Endpoint, int], Coroutine[Any, Any, None]],
        bootstrap_addresses: Sequence[str] = (),
    ) -> None:
        self.pool, self._organization, self._adopt_head = pool, organization, adopt_head
        self._bootstrap_addresses = bootstrap_addresses
        self._requests = Transfers(pool, read_clock=_read_loop_time)
        self._silences = SilenceDetector(pool, lambda: self.endpoints)
        self._owners: dict[Endpoint, str] = {}
        self._last_ask_times: dict[Endpoint, float] = {}
        # A command that ends within ROTATION_SECONDS needs no second connection.
        self._lag_checks = _Rotation(time.monotonic() + ROTATION_SECONDS)
        self._bootstraps = _Rotation(-math.inf)
        self._current: dict[str, Endpoint] = {}
        self.set_config(config)

    def set_config(self, config: Config) -> None:
        if config.validator_endpoints == self._current:
            return
        self._current = config.validator_endpoints
        # By `expected_count`: the validators that answered, those that were not asked, and the late ones.
        self._reply_orders: dict[int, list[Endpoint]] = {}
        self._owners |= {endpoint: name for name, endpoint in self._current.items()}
        names = list(self._current)
        is_member = self._organization in names
        start = names.index(self._organization) if is_member else zlib.crc32(self._organization.encode())
        self.endpoints = [self._current[names[(start + step) % len(names)]] for step in range(len(names))]
        self.set_bootstrap_addresses(self._bootstrap_addresses)

    def set_bootstrap_addresses(self, addresses: Sequence[str]) -> None:
        self._bootstrap_addresses = addresses
        known = {endpoint.address for endpoint in self.endpoints}
        self._bootstrap_endpoints = [
            Endpoint(item, ANY_SERVER_KEY) for item in addresses if item not in known
        ]

    def list_addresses(self) -> tuple[str, ...]:
        """Return the bootstrap addresses with which a new client reaches what this one does."""
        return tuple(dict.fromkeys((*(item.address for item in self.endpoints), *self._bootstrap_addresses)))

    @property
    def honest_count(self) -> int:
        """The size of a set of validators that has a correct one."""
        return compute_fault_limit(len(self.endpoints)) + 1

    def check_lag(self, height: int) -> None:
        """A validator has presented `height` as its head. Ask the next one in turn for a later head.

        The request runs in the background, so that a faster reply cannot cancel it. A validator that sends
        one block at a time therefore keeps a follower behind for at most f + 1 of these checks (journal/530).
        """
        if endpoint := self._lag_checks.select_due_endpoint(self.endpoints):
            start_background_task(self._adopt_head(endpoint, height + 1))

    def is_receiving_reply(self, endpoints: Iterable[Endpoint] | None = None) -> bool:
        """Return whether a part of a reply has arrived from one of `endpoints`, by default any validator."""
        endpoints = self.endpoints if endpoints is None else map(self.get_current_endpoint, endpoints)
        return any(map(self.pool.is_receiving_message, endpoints))

    def _select_first_endpoint(self) -> Endpoint | None:
        """Return the first endpoint that is not down. If it is silent, prefer the next one with a connection.

        An endpoint without a connection gets no echo, so it could delay every call.
        """
        silent, pool = self._silences.silent, self.pool
        endpoints = (item for item in self.endpoints if not pool.is_down(item))
        if (first := next(endpoints, None)) not in silent:
            return first
        return next((item for item in endpoints if item not in silent and pool.get_round_trip(item)), first)

    async def ask_any(
        self,
        attempt: Callable[[Endpoint, int], Awaitable[T | None]],
        hedge_seconds: float,
        raises_any_refusal: bool = False,
    ) -> T:
        """Return the first result of `attempt(endpoint, wait_ms)`, which verifies what it returns.

        The first of `endpoints` that is not down is asked first. After each failure or None, and every
        `hedge_seconds`, the validator that any call has asked longest ago is added. Only the first attempts
        are long polls, so that a long wait does not occupy every validator. The first validator is usually
        the nearest, so its long poll is repeated. While a reply arrives, `compute_reply_limit` applies.

        A silent validator is asked last, and one that becomes silent is replaced without `hedge_seconds`.
        """
        refusals = _Refusals(self._owners, lambda: self._current)
        ask_times: dict[Endpoint, float] = {}
        long_polls, start_time = set[Endpoint](), _read_loop_time()
        first, silences, replaced = self._select_first_endpoint(), self._silences, set[Endpoint]()

        def get_rank(endpoint: Endpoint) -> tuple[float, bool, bool, float]:
            last_time = self._last_ask_times.get(endpoint, -math.inf)
            return (
                ask_times.get(endpoint, -math.inf),
                endpoint != first,
                endpoint in silences.silent,
                last_time,
            )

        def replace_silent_validators() -> None:
            nonlocal first
            if first in silences.silent:
                first = self._select_first_endpoint()
            for source in job.running:
                if source.peer in silences.silent and len(replaced) < MAX_SILENCE_HEDGES:
                    replaced.add(source.peer)
                    long_polls.discard(source.peer)
                    self._requests.request_poll()

        def list_sources(job: Job) -> list[Source]:
            """Return the next idle validator, also if it has been tried."""
            job.tried.clear()
            busy = {source.peer for source in job.running}
            idle = [item for item in self.endpoints if item not in busy]
            return [Source(0, min(idle, key=get_rank))] if idle else []

        async def ask_validator(source: Source) -> T:
            endpoint, now = source.peer, _read_loop_time()
            ask_times[endpoint] = max(now, ask_times.get(endpoint, -math.inf) + RETRY_SECONDS)
            self._last_ask_times[endpoint] = now
            if ask_times[endpoint] > now:
                await asyncio.sleep(ask_times[endpoint] - now)
            if len(long_polls) < LONG_POLL_COUNT:
                long_polls.add(endpoint)
            interval = min((now - start_time) * SHORT_POLL_WAIT_FRACTION, MAX_SHORT_POLL_SECONDS)
            job.hedge_seconds = max(hedge_seconds, interval)
            wait_ms = LONG_POLL_MS if endpoint in long_polls else int(job.hedge_seconds * 1000)
            timer = asyncio.get_running_loop().call_later(
                SILENCE_CHECK_SECONDS, silences.start_check, endpoint
            )
            try:
                while (result := await attempt(endpoint, wait_ms)) is None and endpoint == first:
                    if _read_loop_time() < now + LONG_POLL_MS / 2000:
                        break
                    now = _read_loop_time()
            finally:
                timer.cancel()
                long_polls.discard(endpoint)
            if result is None:
                raise UnavailableError(f"{endpoint.address} has no answer yet")
            return result

        def record_failure(source: Source, error: FedvaultError) -> None:
            if raises_any_refusal and isinstance(error, REFUSAL_TYPES):
                raise error
            refusals.add(source.peer, error)

        def admit_attempt(job: Job, _: Source) -> float:
            is_at_limit = len(job.running) >= compute_reply_limit(_read_loop_time() - start_time)
            peers = (source.peer for source in job.running)
            return RETRY_SECONDS if is_at_limit and self.is_receiving_reply(peers) else 0.0

        def is_withdrawn(source: Source) -> bool:
            return source.peer in replaced and source.peer in silences.silent

        job = Job(1, 0, list_sources, hedge_seconds, is_withdrawn=is_withdrawn, admit=admit_attempt)
        silences.listeners.add(replace_silent_validators)
        try:
            return (await self._requests.run_job(job, ask_validator, record_failure))[0]
        finally:
            silences.listeners.remove(replace_silent_validators)

    def get_current_endpoint(self, endpoint: Endpoint) -> Endpoint:
        return self._current.get(self._owners.get(endpoint, ""), endpoint)

    async def call_server(
        self, endpoint: Endpoint, request: Any, response_type: Any, wait_ms: int = 0
    ) -> Any:
        """Call exactly `endpoint`. It can prolong its reply, so the caller needs a hedge or timeout."""
        timeout = REPLY_TIMEOUT_SECONDS + wait_ms / 1000
        return await self.pool.call(
            endpoint,
            request,
            response_type,
            timeout=timeout,
            min_message_rate=MIN_REPLY_BYTES_PER_SECOND,
            server_name="validator",
        )

    async def call(self, endpoint: Endpoint, request: Any, response_type: Any, wait_ms: int = 0) -> Any:
        """Call the validator that has, or had, `endpoint`, like `call_server`."""
        endpoint = self.get_current_endpoint(endpoint)
        try:
            return await self.call_server(endpoint, request, response_type, wait_ms)
        except UnexpectedServerKeyError:
            await self._adopt_head(Endpoint(endpoint.address, ANY_SERVER_KEY), 0)
            raise
        finally:
            if self.pool.is_down(endpoint) and (
                source := self._bootstraps.select_due_endpoint(self._bootstrap_endpoints)
            ):
                start_background_task(self._adopt_head(source, 0))

    def ask_all(
        self, request: Any, response_type: Any, expected_count: int | None = None
    ) -> AsyncGenerator[Any, None]:
        """Yield one unverified reply from each validator, like `run_on_all`."""
        return self.run_on_all(lambda endpoint: self.call(endpoint, request, response_type), expected_count)

    async def run_on_all(
        self, attempt: Callable[[Endpoint], Awaitable[T]], expected_count: int | None = None
    ) -> AsyncGenerator[T, None]:
        """Yield one result of `attempt` for each validator, as they arrive. Use `contextlib.aclosing`.

        A caller that usually stops after `expected_count` results starts with the validators that gave them
        last time, and one more in turn. As many again are added whenever the results run out or are late,
        and once if one of the validators is silent before half of the results have arrived.
        """
        refusals, loop = _Refusals(self._owners, lambda: self._current), asyncio.get_running_loop()
        orders, count = self._reply_orders, expected_count or len(self.endpoints)
        unasked, asked = iter(orders.get(count, self.endpoints)), dict[asyncio.Task[T], Endpoint]()
        answered: list[Endpoint] = []
        silences, has_replaced = self._silences, False
        finished: asyncio.Queue[asyncio.Task[T]] = asyncio.Queue()

        async def ask(endpoint: Endpoint) -> T:
            while True:
                try:
                    return await attempt(endpoint)
                except FedvaultError as error:
                    refusals.add(endpoint, error)
                add_validators(1)
                await asyncio.sleep(2 * RETRY_SECONDS)

        def add_validators(added_count: int) -> None:
            for endpoint in islice(unasked, added_count):
                asked[task := asyncio.create_task(ask(endpoint))] = endpoint
                task.add_done_callback(finished.put_nowait)

        def list_pending() -> list[Endpoint]:
            """Return none once the median reply has set its timer, or every validator has been asked."""
            is_needed = len(answered) <= count // 2 and len(asked) < len(endpoints)
            return [endpoint for task, endpoint in asked.items() if is_needed and not task.done()]

        def check_silence() -> None:
            for endpoint in list_pending()[:1]:
                silences.start_check(endpoint)
            replace_silent_validators()

        def replace_silent_validators() -> None:
            nonlocal has_replaced
            if not (has_replaced or silences.silent.isdisjoint(list_pending())):
                has_replaced = True
                add_validators(count)

        start_time, endpoints = loop.time(), self.endpoints
        timers = [loop.call_later(MAX_REPLY_HEDGE_SECONDS, add_validators, len(endpoints))]
        timers.append(loop.call_later(SILENCE_CHECK_SECONDS, check_silence))
        silences.listeners.add(replace_silent_validators)
        try:
            add_validators(count + 1 if count in orders else len(endpoints))
            while len(answered) < len(endpoints):
                if len(answered) == len(asked):
                    add_validators(count)
                task = await finished.get()
                answered.append(asked[task])
                if len(answered) == count // 2 + 1:
                    # In a quorum, the median reply is no later than a correct validator's.
                    delay = MIN_REPLY_HEDGE_SECONDS + 2 * (loop.time() - start_time)
                    timers.append(loop.call_later(delay, add_validators, count))
                yield task.result()
        finally:
            silences.listeners.remove(replace_silent_validators)
            for timer in timers:
                timer.cancel()
            unasked_endpoints = list(unasked)
            if len(answered) >= count:
                orders[count] = list(dict.fromkeys([*answered, *unasked_endpoints, *asked.values()]))
            await cancel_tasks(asked)
