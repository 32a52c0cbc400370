"""Keeps the ledger replica current: lazily, because every batch costs a quorum of signature checks, and at
once while a request waits for newer state.
"""

import asyncio
from collections.abc import Callable, Sequence
from functools import partial

from fedvault.formats.blocks import Block
from fedvault.formats.repair import RelocationRecord
from fedvault.formats.round_ids import RoundId, split_round_id
from fedvault.formats.round_records import UpdateRecord
from fedvault.ledger.proofs import VerifiedBatch
from fedvault.remote.ledger_client import HEDGE_SECONDS, LedgerClient
from fedvault.runtime.tasks import ConditionWaiters, start_tasks, wait_at_most
from fedvault.services.storage.replica import LedgerReplica

LAZY_INTERVAL_SECONDS = 1.0
# After updates, more updates usually follow. A request announces the round's close.
UPDATE_INTERVAL_SECONDS = 3.0
# A second of relocations at the ledger's full rate takes 0.1 s to apply, which a round's reader would await.
BULK_RELOCATION_COUNT = 128
BULK_INTERVAL_SECONDS = 0.1
# An idle poll asks the first validator and the next other one in turn, and then starts again.
LAZY_HEDGE_SECONDS = 20.0
LAZY_POLL_SECONDS = 28.0


def _select_pause_seconds(blocks: Sequence[Block]) -> float:
    records = [record for block in blocks for record in block.records]
    if (
        sum(len(item.relocations) for item in records if isinstance(item, RelocationRecord))
        >= BULK_RELOCATION_COUNT
    ):
        return BULK_INTERVAL_SECONDS
    has_only_updates = all(isinstance(item, UpdateRecord) for item in records)
    return UPDATE_INTERVAL_SECONDS if records and has_only_updates else LAZY_INTERVAL_SECONDS


class LedgerFollower:
    """The loop that keeps a storage node's ledger replica current.

    `listeners` are called with each applied batch, before any waiter resumes.
    """

    def __init__(self, ledger: LedgerClient, replica: LedgerReplica) -> None:
        self._ledger, self._replica = ledger, replica
        self.listeners: list[Callable[[Sequence[Block]], None]] = []
        self._waiters = ConditionWaiters()
        self._has_waiters = self._waiters.is_waiting

    async def wait_until(self, predicate: Callable[[], bool], timeout: float | None) -> bool:
        """Return whether `predicate`, a function of the replica, holds within `timeout` seconds."""
        return await self._waiters.wait_until(predicate, timeout)

    async def wait_for_height(self, height: int, timeout: float | None) -> bool:
        return await self.wait_until(lambda: self._replica.header.height >= height, timeout)

    async def wait_for_round_end(self, round_id: RoundId, timeout: float) -> bool:
        task, number = split_round_id(round_id)
        return await self.wait_until(lambda: self._replica.get_round_number(task) > number, timeout)

    async def _wait_for_overdue_waiter(self) -> None:
        await self._has_waiters.wait()
        await asyncio.sleep(HEDGE_SECONDS)

    async def _fetch_batch(self) -> VerifiedBatch | None:
        """Return None if the poll should start again. It has then asked a second validator.

        A poll continues while a reply arrives, because on a slow link the next one would take as long.
        """
        is_receiving_reply = self._ledger.validators.is_receiving_reply
        fetch = partial(self._ledger.fetch_batch, self._replica.header.height + 1, None)
        if not self._has_waiters.is_set():
            async with (
                start_tasks(fetch(LAZY_HEDGE_SECONDS)) as (task,),
                start_tasks(self._wait_for_overdue_waiter()) as (demand,),
            ):
                await asyncio.wait(
                    [task, demand], timeout=LAZY_POLL_SECONDS, return_when=asyncio.FIRST_COMPLETED
                )
                while not (task.done() or demand.done()) and is_receiving_reply():
                    await asyncio.wait(
                        [task, demand], timeout=HEDGE_SECONDS, return_when=asyncio.FIRST_COMPLETED
                    )
                if task.done() or not demand.done():
                    return task.result() if task.done() else None
        async with start_tasks(fetch(HEDGE_SECONDS)) as (task,):
            while True:
                await asyncio.wait([task], timeout=2 * HEDGE_SECONDS)
                if task.done() or not (self._has_waiters.is_set() or is_receiving_reply()):
                    return task.result() if task.done() else None

    async def follow_ledger(self) -> None:
        """Apply the next batch, if one arrives, and then pause unless more is needed."""
        if (batch := await self._fetch_batch()) is None:
            return
        self._replica.apply_blocks(batch.blocks)
        for listener in self.listeners:
            listener(batch.blocks)
        self._waiters.notify()
        if self._replica.header.height < batch.anchor.commit.header.height:
            return
        if self._replica.state.config_digest != self._ledger.head.state.config_digest:
            await self._ledger.wait_for_head(self._replica.header.height)
        await wait_at_most(self._has_waiters.wait(), _select_pause_seconds(batch.blocks))
