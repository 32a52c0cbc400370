"""Delays background work for as long as a round's bytes need the links."""

import asyncio
import math
import statistics
import time
from collections import defaultdict
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from fedvault.runtime.tasks import ConditionWaiters, start_tasks, wait_at_most
from fedvault.services.storage.replica import LedgerReplica
from fedvault.transfers.pacing import (
    IDLE_UPLINK_FACTOR,
    PacingPolicy,
    WorkClass,
    compute_contention_seconds,
    compute_node_rate,
)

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
        # When rounds are expected to release this member's uplink, and all links.
        self._uplink_end_time = self._traffic_end_time = -math.inf
        # By task: its last state, and when its aggregators are expected to have read a closed round's inputs.
        self._observed = {
            state.task: (state.selected_task, -math.inf) for state in replica.state.list_tasks()
        }

    def _compute_end_time(self, byte_count: int) -> float:
        """A transfer also needs the link of a peer, which can be slower than the own one."""
        rates = self._replica.config.link_rates
        link_mbit = min(rates[self._organization], statistics.median_low(rates.values()))
        return self._read_clock() + compute_contention_seconds(byte_count, link_mbit)

    def record_round_traffic(self, blob_bytes: int, uplink_bytes: int = 0) -> None:
        """Call when an update or a model is in transfer, of which this member sends `uplink_bytes`."""
        self._traffic_end_time = max(self._traffic_end_time, self._compute_end_time(blob_bytes))
        self._uplink_end_time = max(self._uplink_end_time, self._compute_end_time(uplink_bytes))
        self._traffic_waiters.notify()

    def observe_ledger(self) -> None:
        """Call after each batch of blocks. A round uses links also if none of its bytes reach this node."""
        previous, self._observed = self._observed, {}
        for head in self._replica.list_tasks():
            task, state = head.state.task, head.state.selected_task
            previous_state, end_time = previous.get(task, (None, -math.inf))
            if state != previous_state:
                length = self._replica.genesis.get_definition(head.config).update_length
                # Each member relays a model's bytes after the decision, which can closely follow the close.
                relayed_bytes = length if state.round.phase == "closed" else 0
                self.record_round_traffic(length, relayed_bytes)
                end_time = self._compute_end_time(len(state.round.updates) * relayed_bytes)
            self._observed[task] = state, end_time

    def _get_end_time(self) -> float:
        return max([self._traffic_end_time, *(end_time for _, end_time in self._observed.values())])

    def is_pacing(self, work_class: WorkClass) -> bool:
        now = self._read_clock()
        return now < self._get_end_time() and not self._policy.is_exempt(work_class, now)

    async def run_until_pacing(self, work_class: WorkClass, work: Coroutine[Any, Any, T]) -> T | None:
        """Return the result of `work`, or cancel it and return None once round traffic starts the pacing."""
        pacing = self._traffic_waiters.wait_until(lambda: self.is_pacing(work_class), None)
        async with start_tasks(work) as (task,), start_tasks(pacing) as (wait,):
            await asyncio.wait([task, wait], return_when=asyncio.FIRST_COMPLETED)
            return task.result() if task.done() else None

    def _get_node_rate(self) -> float:
        config, name = self._replica.config, self._organization
        node_count = sum(node.state != "lost" for node in config.members_by_name[name].storage_nodes)
        return compute_node_rate(config.link_rates[name], max(1, node_count))

    async def _wait_in_queue(self, work_class: WorkClass, byte_count: int) -> None:
        async with self._queues[work_class]:
            if not self.is_pacing(work_class):
                return
            start_time = self._read_clock()
            factor = (
                IDLE_UPLINK_FACTOR if work_class == "audit" and start_time >= self._uplink_end_time else 1
            )
            delay = self._policy.reserve_share(
                work_class, byte_count, factor * self._get_node_rate(), start_time
            )
            try:
                while (remaining := min(start_time + delay, self._get_end_time()) - self._read_clock()) > 0:
                    await asyncio.sleep(min(remaining, POLL_SECONDS))
            finally:
                self._policy.record_wait(work_class, start_time, self._read_clock())

    async def wait_for_budget(
        self, work_class: WorkClass, byte_count: int, max_seconds: float | None = None
    ) -> None:
        """Return when work on `byte_count` bytes may start, or after `max_seconds`."""
        if self.is_pacing(work_class):
            await wait_at_most(self._wait_in_queue(work_class, byte_count), max_seconds)
