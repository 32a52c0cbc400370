"""An inspector's view of the ledger: its heads, and the records that a release needs."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from functools import partial
from typing import TypeVar

from fedvault.errors import FedvaultError
from fedvault.formats.records import Record
from fedvault.formats.round_records import DecisionRecord, MaskedUpdateRecord
from fedvault.ledger.heads import Head
from fedvault.remote.ledger_client import LedgerClient
from fedvault.runtime.tasks import ConditionWaiters, gather_all

T = TypeVar("T")

RETRY_SECONDS = 1.0
# A round's task takes its records as soon as a head lists them. Any other one is fetched by its index.
MAX_CACHED_RECORDS = 1024

logger = logging.getLogger(__name__)


class LedgerView:
    """Follows heads and blocks side by side, so a decision's record arrives with the head that proves it.

    `on_head` is called with each head from the first read barrier on. An earlier one may be from an old disk.
    """

    def __init__(self, ledger: LedgerClient, on_head: Callable[[Head], None]) -> None:
        self.ledger, self._on_head = ledger, on_head
        self.is_ready = False
        self.changes = ConditionWaiters()
        self._records: dict[int, Record] = {}
        # The ledger index after the last block that has been read.
        self._end_index = 0
        self._started_barrier_count = self._finished_barrier_count = self._requested_barrier_count = 0

    async def _retry_call(self, call: Callable[[], Awaitable[T]]) -> T:
        """The validators refuse this key for as long as governance omits it."""
        while True:
            try:
                result = await call()
            except FedvaultError as error:
                logger.warning("cannot read the ledger: %s", error)
                self.is_ready = False
                await asyncio.sleep(5 * RETRY_SECONDS)
            else:
                self.is_ready = True
                return result

    def _publish_head(self) -> Head:
        self._on_head(head := self.ledger.head)
        self.changes.notify()
        return head

    async def confirm_head(self) -> None:
        """Return once `on_head` has had everything committed before this call. Callers share a barrier."""
        self._requested_barrier_count = count = self._started_barrier_count + 1
        self.changes.notify()
        await self.changes.wait_until(lambda: self._finished_barrier_count >= count, None)

    async def get_record(self, ledger_index: int) -> Record:
        """Return the committed record at an index that a head lists."""
        await self.changes.wait_until(lambda: ledger_index < self._end_index, None)
        if record := self._records.pop(ledger_index, None):
            return record
        return (await self._retry_call(partial(self.ledger.get_record, ledger_index))).record

    async def _run_barrier(self) -> Head:
        self._started_barrier_count += 1
        await self._retry_call(self.ledger.read_barrier)
        self._finished_barrier_count += 1
        return self._publish_head()

    async def _serve_barriers(self) -> None:
        while True:
            await self.changes.wait_until(
                lambda: self._requested_barrier_count > self._started_barrier_count, None
            )
            await self._run_barrier()

    async def follow_heads(self, head: Head) -> None:
        while True:
            await self._retry_call(partial(self.ledger.wait_for_head, head.header.height + 1))
            head = self._publish_head()

    async def _follow_blocks(self, head: Head) -> None:
        height, self._end_index = head.header.height, head.state.record_count
        while True:
            self.changes.notify()
            for block in (await self._retry_call(partial(self.ledger.fetch_batch, height + 1))).blocks:
                for index, record in enumerate(block.records, block.header.first_index):
                    if isinstance(record, MaskedUpdateRecord | DecisionRecord):
                        self._records[index] = record
                height, self._end_index = block.header.height, block.header.first_index + len(block.records)
            while len(self._records) > MAX_CACHED_RECORDS:
                del self._records[next(iter(self._records))]

    async def run(self) -> None:
        head = await self._run_barrier()
        await gather_all([self._serve_barriers(), self.follow_heads(head), self._follow_blocks(head)])
