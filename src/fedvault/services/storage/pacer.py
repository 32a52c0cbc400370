"""Delays background work as the pacing policy says."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from fedvault.runtime.tasks import ConditionWaiters, start_tasks, wait_at_most
from fedvault.services.storage.replica import LedgerReplica
from fedvault.transfers.pacing import PacingPolicy, WorkClass, compute_node_rate

T = TypeVar("T")

POLL_SECONDS = 0.1


class Pacer:
    """One queue for each class of the background work of a node of `organization`."""

    def __init__(
        self, replica: LedgerReplica, organization: str, read_clock: Callable[[], float] = time.monotonic
    ) -> None:
        self._replica, self._organization, self._read_clock = replica, organization, read_clock
        self._policy, self._traffic_waiters = PacingPolicy(), ConditionWaiters()
        self._queues: defaultdict[WorkClass, asyncio.Lock] = defaultdict(asyncio.Lock)

    def record_round_traffic(self) -> None:
        self._policy.record_round_traffic(self._read_clock())
        self._traffic_waiters.notify()

    def is_pacing(self, work_class: WorkClass) -> bool:
        """A closed round uses the member's link, also if none of its traffic reaches this node."""
        now = self._read_clock()
        is_active = self._replica.state.round.phase == "closed" or self._policy.is_round_active(now)
        return is_active and not self._policy.is_exempt(work_class, now)

    async def run_until_pacing(self, work_class: WorkClass, work: Coroutine[Any, Any, T]) -> T | None:
        """Return the result of `work`, or cancel it and return None once round traffic starts the pacing."""
        pacing = self._traffic_waiters.wait_until(lambda: self.is_pacing(work_class), None)
        async with start_tasks(work) as (task,), start_tasks(pacing) as (wait,):
            await asyncio.wait([task, wait], return_when=asyncio.FIRST_COMPLETED)
            return task.result() if task.done() else None

    def _get_node_rate(self) -> float:
        config, name = self._replica.config, self._organization
        node_count = sum(node.state != "lost" for node in config.members_by_name[name].storage_nodes)
        return compute_node_rate(
            config.link_rates[name], max(1, node_count), self._replica.genesis.update_length
        )

    async def _wait_in_queue(self, work_class: WorkClass, byte_count: int) -> None:
        async with self._queues[work_class]:
            if not self.is_pacing(work_class):
                return
            start_time = self._read_clock()
            delay = self._policy.reserve_share(work_class, byte_count, self._get_node_rate(), start_time)
            try:
                while (
                    self.is_pacing(work_class) and (remaining := start_time + delay - self._read_clock()) > 0
                ):
                    await asyncio.sleep(min(remaining, POLL_SECONDS))
            finally:
                self._policy.record_wait(work_class, start_time, self._read_clock())

    async def wait_for_budget(
        self, work_class: WorkClass, byte_count: int, max_seconds: float | None = None
    ) -> None:
        """Return when work on `byte_count` bytes may start, or after `max_seconds`."""
        if self.is_pacing(work_class):
            await wait_at_most(self._wait_in_queue(work_class, byte_count), max_seconds)
