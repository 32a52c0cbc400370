"""The access log: who read which blob from a server, and whom it refused (journal/280).

A read's line precedes its first byte, and a reader that needs too many lines waits. A line that the log does
not take at once also goes to a BacklogFile. While the log would lose the line, reads are refused. Only those
of a repair continue, so that a failed log costs no redundancy.
"""

import asyncio
import logging
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Hashable
from contextlib import ExitStack
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

from fedvault.errors import FedvaultError, UnavailableError
from fedvault.formats.config import Config, Identity
from fedvault.formats.requests import ReadShard
from fedvault.formats.storage_requests import ReadForRebuild, RebuildShard
from fedvault.ledger.proposals.governance_changes import get_public_keys
from fedvault.network.callbacks import run_callback
from fedvault.network.server import Call, Reply, Server
from fedvault.runtime.log_writer import is_log_failing
from fedvault.services.access_backlog import BacklogFile

# Within a period, a repeated read or refusal gets no further line.
PERIOD_SECONDS = 60.0
# The rate applies to each organization and role. A round needs one line for each update.
READ_LINES_PER_SECOND = 20
READ_LINE_BURST = 10_000
# The limit is for each organization and code, and for all unknown keys together. The others are counted.
REFUSAL_LINES_PER_PERIOD = 10
MAX_TEXT_CHARACTERS = 1000
MAX_REMEMBERED_KEYS = 50_000
# The other codes report a server's state or load, and no decision about the caller.
_REFUSAL_CODES = ("unauthorized", "conflict", "replay", "round_closed", "invalid_input")
_REPAIR_REQUESTS = (ReadShard, ReadForRebuild, RebuildShard)

logger = logging.getLogger("fedvault.access")
# --log-level sets the level of the root logger, and so does not disable this one.
logger.setLevel(logging.INFO)


def check_log() -> None:
    """Raise UnavailableError while a line would be lost."""
    if is_log_failing():
        raise UnavailableError("it cannot write its access log, so it sends blobs only to repairs")


def log_event(event: str, **fields: object) -> None:
    for name, value in fields.items():
        if isinstance(value, str) and len(value) > MAX_TEXT_CHARACTERS:
            fields[name] = value[:MAX_TEXT_CHARACTERS] + "..."
    logger.info(event, extra=fields)


def _identify_blob(request: Any) -> tuple[str, int, str | None, bytes | None]:
    """Return the task, round, member and shard root. A request without a blob reads the round's model."""
    request = getattr(request, "request", request)
    if (blob := getattr(request, "blob", None)) is None:
        return request.task, request.round_number, None, None
    header = blob.header
    return header.task, header.round_number, None if header.is_model else header.member, blob.shard_root


@dataclass(slots=True)
class _LineBudget:
    """A token bucket for one reader's lines in the access log.

    `full_time` is when the budget has READ_LINE_BURST lines again.
    """

    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    full_time: float = float("-inf")

    async def take_line(self, read_clock: Callable[[], float]) -> None:
        """The caller holds `lock`, so that only one of any number of waiters has a timer."""
        while (delay := self.full_time - read_clock() - READ_LINE_BURST / READ_LINES_PER_SECOND) >= 0:
            await asyncio.sleep(delay + 1 / READ_LINES_PER_SECOND)
        self.full_time = max(self.full_time, read_clock()) + 1 / READ_LINES_PER_SECOND


class AccessLog:
    """A server's log of reads and refusals.

    Logs the refusals of `server`, and each of its replies that has a body. `run` must be running.
    A server that sends blobs passes its `data_directory`, for the BacklogFile.
    """

    def __init__(
        self,
        server: Server,
        genesis_config: Config,
        get_config: Callable[[], Config],
        read_clock: Callable[[], float] = time.monotonic,
        *,
        data_directory: Path | None = None,
    ) -> None:
        self._backlog_file = BacklogFile(data_directory) if data_directory else None
        self._get_config, self._read_clock = get_config, read_clock
        self._config: Config | None = None
        # `_owners` includes the keys that the ledger has replaced, and those of suspended and removed
        # organizations.
        self._owners: dict[bytes, tuple[str, str]] = {}
        self._budgets: defaultdict[tuple[str, str], _LineBudget] = defaultdict(_LineBudget)
        self._logged_events: set[Hashable] = set()
        self._refusal_line_counts: Counter[tuple[str | None, str]] = Counter()
        self._unlogged_counts: Counter[tuple[str | None, str]] = Counter()
        self.remember_keys(genesis_config)
        server.handler, server.on_refusal = partial(self._handle_call, server.handler), self.log_refusal

    def remember_keys(self, config: Config) -> None:
        if config is self._config:
            return
        self._config = config
        for organization in config.organizations:
            for key_name, public_key in get_public_keys(organization).items():
                if public_key:
                    self._owners.pop(public_key, None)
                    self._owners[public_key] = organization.name, key_name
        while len(self._owners) > MAX_REMEMBERED_KEYS:
            del self._owners[next(iter(self._owners))]

    def _describe_peer(self, peer_key: bytes, address: str) -> dict[str, str | None]:
        self.remember_keys(self._get_config())
        organization, key_name = self._owners.get(peer_key, (None, None))
        return {
            "organization": organization,
            "key": key_name,
            "public_key": peer_key.hex(),
            "address": address,
        }

    def _handle_call(self, handler: Callable[[Call], Any], call: Call) -> object:
        result = handler(call)
        if isinstance(result, Reply) or hasattr(result, "__await__"):
            return self._log_reply(call, self._get_config().all_identities[call.peer_key], result)
        return result

    async def _log_reply(self, call: Call, reader: Identity, pending: Reply | Awaitable[object]) -> object:
        reply = pending if isinstance(pending, Reply) else await pending
        if isinstance(reply, Reply) and len(reply.body):
            with ExitStack() as stack:
                stack.callback(run_callback, reply.on_sent)
                await self._log_read(call, reader)
                stack.pop_all()
        return reply

    async def _log_read(self, call: Call, reader: Identity) -> None:
        """The handler has succeeded, so the blob that the request names is the one in the reply."""
        blob, request_kind = _identify_blob(call.request), call.request.__struct_config__.tag
        event = call.peer_key, call.peer_address, request_kind, blob
        if event in self._logged_events:
            return
        budget = self._budgets[reader.organization, reader.role]
        async with budget.lock:
            if event in self._logged_events:
                return
            await budget.take_line(self._read_clock)
        is_repair = reader.role == "storage" and isinstance(call.request, _REPAIR_REQUESTS)
        if not is_repair:
            check_log()
        self._logged_events.add(event)
        task, round_number, member, shard_root = blob
        fields = {
            **self._describe_peer(call.peer_key, call.peer_address),
            "blob": "model" if member is None else "update",
            "task": task,
            "round": round_number,
            "member": member,
            "shard_root": shard_root and shard_root.hex(),
            "request": request_kind,
        }
        logger.handle(
            record := logger.makeRecord(logger.name, logging.INFO, "", 0, "read", (), None, extra=fields)
        )
        if self._backlog_file:
            self._backlog_file.save_if_unwritten(record)

    def log_refusal(self, peer_key: bytes, address: str, error: FedvaultError) -> None:
        if error.code not in _REFUSAL_CODES:
            return
        peer = self._describe_peer(peer_key, address)
        # Anyone can create keys, so an unknown one gets a line for its address only.
        event = (peer_key, address, str(error)[:MAX_TEXT_CHARACTERS]) if peer["organization"] else address
        group = peer["organization"], error.code
        if event in self._logged_events or self._refusal_line_counts[group] >= REFUSAL_LINES_PER_PERIOD:
            self._unlogged_counts[group] += 1
            return
        self._logged_events.add(event)
        self._refusal_line_counts[group] += 1
        log_event("refusal", **peer, code=error.code, reason=str(error))

    def end_period(self) -> None:
        for (organization, code), count in self._unlogged_counts.items():
            log_event("more_refusals", organization=organization, code=code, count=count)
        for values in (self._logged_events, self._refusal_line_counts, self._unlogged_counts):
            values.clear()
        self.remember_keys(self._get_config())
        if self._backlog_file:
            self._backlog_file.delete_if_redundant()

    async def run(self) -> None:
        while True:
            try:
                await asyncio.sleep(PERIOD_SECONDS)
            finally:
                self.end_period()
