"""A round's inputs on one aggregator. Reading starts when the sender announces its upload."""

import asyncio
import logging
from contextlib import suppress
from dataclasses import dataclass
from itertools import zip_longest

from fedvault.aggregation.outcome import Assessment
from fedvault.errors import FedvaultError
from fedvault.formats.requests import AnnounceUpdate
from fedvault.formats.round_records import UpdateRecord
from fedvault.formats.statements import Statement
from fedvault.services.aggregator.accumulator import Accumulator
from fedvault.services.aggregator.context import AggregatorContext
from fedvault.services.aggregator.loader import BlobLoader
from fedvault.services.aggregator.worker_pool import WorkerPool

# An update that is not certified by then stops occupying a slot.
PREFETCH_SECONDS = 10.0

logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class _Prefetch:
    statement: Statement
    loader: BlobLoader
    task: "asyncio.Task[Assessment | None]"
    timer: asyncio.TimerHandle


class Inputs:
    """An announced update enters the sums before it is certified. If it never is, the close removes it."""

    def __init__(
        self,
        context: AggregatorContext,
        workers: WorkerPool,
        accumulator: Accumulator,
        round_number: int,
        tasks: asyncio.TaskGroup,
    ) -> None:
        self._context, self._workers, self._accumulator = context, workers, accumulator
        self._round_number, self._tasks = round_number, tasks
        self._prefetches: dict[str, _Prefetch] = {}
        self._assessments: dict[str, asyncio.Task[tuple[BlobLoader, Assessment]]] = {}

    async def create_loader(self, member: str) -> BlobLoader:
        located = await self._context.ledger.find_record(self._round_number, member)
        return BlobLoader.from_record(self._context, self._workers, located)

    def has_started(self, member: str) -> bool:
        return member in self._prefetches or member in self._assessments

    def start_prefetch(self, announcement: AnnounceUpdate) -> None:
        """Call only before `has_started`, so that only a member's first announcement has an effect."""
        statement = announcement.statement
        loader = BlobLoader(self._context, self._workers, statement, announcement.holders)
        task = self._tasks.create_task(self._prefetch(loader))
        timer = asyncio.get_running_loop().call_later(PREFETCH_SECONDS, task.cancel)
        self._prefetches[statement.member] = _Prefetch(statement, loader, task, timer)

    async def _prefetch(self, loader: BlobLoader) -> Assessment | None:
        with suppress(FedvaultError):
            return await self._accumulator.assess_update(loader, is_certified=False)
        return None

    async def _assess(self, member: str) -> tuple[BlobLoader, Assessment]:
        located = await self._context.ledger.find_record(self._round_number, member)
        assert isinstance(located.proof.record, UpdateRecord)
        statement, prefetch = located.proof.record.signed.statement, self._prefetches.get(member)
        if prefetch and prefetch.statement == statement:
            # The sender chose the announced holders, and could have named nodes that never answer.
            wrong_count = sum(
                left != right for left, right in zip_longest(prefetch.loader.holders, located.holders)
            )
            if wrong_count > statement.blob.header.code.parity_shards:
                prefetch.task.cancel()
            prefetch.timer.cancel()
            prefetch.loader.holders = located.holders
            await asyncio.wait([prefetch.task])
            if not prefetch.task.cancelled() and (assessment := prefetch.task.result()):
                return prefetch.loader, assessment
            loader = prefetch.loader
        else:
            if prefetch:
                prefetch.task.cancel()
            loader = BlobLoader(self._context, self._workers, statement, located.holders)
        return loader, await self._accumulator.assess_update(loader, is_certified=True)

    def set_members(self, members: list[str]) -> None:
        """Assess the certified updates of `members`. A member that has left the list never returns to it."""
        for member in members:
            if member not in self._assessments:
                self._assessments[member] = self._tasks.create_task(self._assess(member))
        for member in self._assessments.keys() - members:
            self._assessments[member].cancel()

    async def wait_for_assessments(self, members: list[str]) -> dict[str, tuple[BlobLoader, Assessment]]:
        """End every other read, and return once the sums no longer change."""
        for member in self._prefetches.keys() - members:
            self._prefetches[member].task.cancel()
        tasks: list[asyncio.Task[object]] = [
            *self._assessments.values(),
            *(item.task for item in self._prefetches.values()),
        ]
        if tasks:
            await asyncio.wait(tasks)
        return {member: self._assessments[member].result() for member in members}
