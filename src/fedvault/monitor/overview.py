"""The data of the status page. It is fetched on demand, so an unwatched page costs the consortium nothing."""

import asyncio
import time
from contextlib import suppress
from dataclasses import dataclass

from fedvault.client import ledger_reads, results
from fedvault.client.storage_admin import StorageStatus, get_storage_status
from fedvault.errors import FedvaultError
from fedvault.formats.genesis import Genesis
from fedvault.formats.round_records import RevocationRecord
from fedvault.monitor.observer import Observer, RoundTimes
from fedvault.remote.ledger_client import Head
from fedvault.remote.status_probes import (
    PROBE_TIMEOUT_SECONDS,
    Probe,
    fetch_head,
    list_servers,
    probe_servers,
)
from fedvault.runtime.tasks import gather_all, run_with_timeout, start_background_task

RECENT_ROUND_COUNT = 10
OVERVIEW_MAX_AGE_SECONDS = 2.0
# An ended round changes only by a late revocation.
ENDED_ROUND_MAX_AGE_SECONDS = 60.0
# Counting degraded blobs makes validators scan the whole history.
STORAGE_MAX_AGE_SECONDS = 30.0
STORAGE_MAX_DUTY_CYCLE = 0.1
STORAGE_TIMEOUT_SECONDS = 600.0


@dataclass(frozen=True, slots=True)
class Overview:
    """`rounds` is newest first, and starts with the current one. `storage` is None until it is known."""

    time: float
    genesis: Genesis
    viewer: str
    head: Head
    has_quorum: bool
    rounds: list[results.Round]
    round_times: dict[int, RoundTimes]
    probes: list[Probe]
    evidence: list[results.Evidence]
    storage: StorageStatus | None
    storage_time: float


@dataclass(frozen=True, slots=True)
class RoundDetails:
    round: results.Round
    revocation_reasons: dict[str, str]


class OverviewSource:
    def __init__(self, observer: Observer) -> None:
        self._observer, self._session, self._ledger = observer, observer.session, observer.ledger
        self._lock = asyncio.Lock()
        self._overview: Overview | None = None
        self._ended_rounds: dict[int, tuple[float, results.Round]] = {}
        self._storage: StorageStatus | None = None
        self._storage_time = self._storage_due_time = 0.0
        self._storage_task: asyncio.Task[None] | None = None

    async def _refresh_ended_round(self, head: Head, number: int) -> None:
        cached = self._ended_rounds.get(number)
        if cached is None or time.monotonic() - cached[0] > ENDED_ROUND_MAX_AGE_SECONDS:
            self._ended_rounds[number] = (
                time.monotonic(),
                await ledger_reads.get_round(self._ledger, number, head),
            )

    async def _fetch_rounds(self, head: Head) -> list[results.Round]:
        current = head.state.round
        numbers = range(current.number - 1, max(-1, current.number - RECENT_ROUND_COUNT), -1)
        with suppress(FedvaultError):
            refresh = gather_all(self._refresh_ended_round(head, number) for number in numbers)
            await run_with_timeout(refresh, PROBE_TIMEOUT_SECONDS)
        self._ended_rounds = {key: value for key, value in self._ended_rounds.items() if key in numbers}
        ended = [self._ended_rounds[number][1] for number in numbers if number in self._ended_rounds]
        return [results.Round.from_state(current, None, None), *ended]

    async def _refresh_storage(self) -> None:
        start_time = time.monotonic()
        with suppress(FedvaultError):
            self._storage = await run_with_timeout(get_storage_status(self._session), STORAGE_TIMEOUT_SECONDS)
            self._storage_time = time.time()
        interval = max(STORAGE_MAX_AGE_SECONDS, (time.monotonic() - start_time) / STORAGE_MAX_DUTY_CYCLE)
        self._storage_due_time = start_time + min(interval, STORAGE_TIMEOUT_SECONDS)

    async def _wait_for_storage(self) -> None:
        """A slow refresh continues in the background, and a later page shows its result."""
        if (
            self._storage_task is None or self._storage_task.done()
        ) and time.monotonic() > self._storage_due_time:
            self._storage_task = start_background_task(self._refresh_storage())
            await asyncio.wait([self._storage_task], timeout=PROBE_TIMEOUT_SECONDS)

    async def _fetch_overview(self) -> Overview:
        head, has_quorum = await fetch_head(self._ledger)
        rounds, probes, evidence, _ = await asyncio.gather(
            self._fetch_rounds(head),
            probe_servers(self._session.pool, list_servers(head.config)),
            self._observer.list_evidence(head),
            self._wait_for_storage() if has_quorum else asyncio.sleep(0),
        )
        return Overview(
            time.time(),
            self._session.genesis,
            self._session.home.name,
            head,
            has_quorum,
            rounds,
            self._observer.round_times,
            probes,
            evidence,
            self._storage,
            self._storage_time,
        )

    async def get_overview(self) -> Overview:
        """Concurrent requests share one fetch."""
        async with self._lock:
            if (
                self._overview is None
                or not 0 <= time.time() - self._overview.time < OVERVIEW_MAX_AGE_SECONDS
            ):
                self._overview = await self._fetch_overview()
            return self._overview

    async def _add_reasons(self, value: results.Round) -> RoundDetails:
        reasons = {}
        with suppress(TimeoutError):
            async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
                for entry in value.updates:
                    if entry.revoked_index is not None:
                        record = (await self._ledger.get_record(entry.revoked_index)).record
                        if isinstance(record, RevocationRecord):
                            reasons[entry.member] = record.revocation.reason
        return RoundDetails(value, reasons)

    async def get_details(self, overview: Overview, round_number: int | None) -> RoundDetails:
        """Return that round; by default the latest that has ended, or else the current one."""
        if round_number is None:
            return await self._add_reasons(overview.rounds[min(1, len(overview.rounds) - 1)])
        return await self._add_reasons(
            await ledger_reads.get_round(self._ledger, round_number, self._ledger.head)
        )
