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
    BUSY_UPLINK_COST_FACTOR,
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
        # When the round is expected to release this member's uplink, and all links.
        self._uplink_end_time = self._traffic_end_time = -math.inf
        # When the aggregators are expected to have read the inputs of the closed round.
        self._backlog_end_time = -math.inf
        self._observed_states = {state.task: state.selected_task for state in replica.state.list_tasks()}
        # The size of an update in the task that was last seen to advance.
        self._update_length = 0

    def _compute_end_time(self, byte_count: int) -> float:
        """A transfer also needs the link of a peer, which can be slower than the own one."""
        rates = self._replica.config.link_rates
        link_mbit = min(rates[self._organization], statistics.median_low(rates.values()))
        return self._read_clock() + compute_contention_seconds(byte_count, link_mbit)

    def record_round_traffic(self, uplink_bytes: int = 0) -> None:
        """Call when an update or a model is in transfer, of which this member sends `uplink_bytes`."""
        end_time = self._compute_end_time(
            max(uplink_bytes, self._update_length or self._replica.genesis.update_length)
        )
        self._traffic_end_time = max(self._traffic_end_time, end_time)
        self._uplink_end_time = max(self._uplink_end_time, self._compute_end_time(uplink_bytes))
        self._traffic_waiters.notify()

    def observe_ledger(self) -> None:
        """Call after each batch of blocks. A round uses links also if none of its bytes reach this node."""
        heads, genesis = self._replica.list_tasks(), self._replica.genesis
        previous, self._observed_states = (
            self._observed_states,
            {head.state.task: head.state.selected_task for head in heads},
        )
        lengths = [
            (head.state.round, genesis.get_definition(head.config).update_length)
            for head in heads
            if previous.get(head.state.task) != head.state.selected_task
        ]
        if not lengths:
            return
        closed = [(len(item.updates), length) for item, length in lengths if item.phase == "closed"]
        self._update_length = max(length for _, length in lengths)
        self._backlog_end_time = self._compute_end_time(sum(count * length for count, length in closed))
        # Each member relays a model's bytes after the decision, which can closely follow the close.
        self.record_round_traffic(sum(length for _, length in closed))

    def _get_end_time(self) -> float:
        return max(self._traffic_end_time, self._backlog_end_time)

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
            if work_class == "audit" and start_time < self._uplink_end_time:
                byte_count *= BUSY_UPLINK_COST_FACTOR
            delay = self._policy.reserve_share(work_class, byte_count, self._get_node_rate(), start_time)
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
