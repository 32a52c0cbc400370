"""Limits the rate of a node's background work while a round needs the links (journal/651, journal/1260).

The transfer scheduler's classes order only what the local link receives. This limit also protects the peers'
uplinks, disks and CPUs, and a link whose connections are still in slow start.
"""

import asyncio
import math
import statistics
import time
from collections import defaultdict
from collections.abc import Callable
from typing import Literal, TypeAlias

from fedvault.runtime.tasks import wait_at_most
from fedvault.services.storage.replica import LedgerReplica

# `audit` is any read by a member or an auditor that the round does not need. `restoration` is the rebuild of
# a shard that stays with its holder.
WorkClass: TypeAlias = Literal["repair", "restoration", "audit", "maintenance", "archive"]

# The part of the node's rate that each class gets during round traffic. A larger one would lengthen a
# transfer that fills the link by more than 15%.
SHARES: dict[WorkClass, float] = {
    "repair": 0.08,
    "restoration": 0.08,
    "audit": 0.1,
    "maintenance": 0.02,
    "archive": 0.02,
}
# A class may use this much of its unused share at once. For audits it is a shard, so one read never waits.
BURST_SECONDS: dict[WorkClass, float] = dict.fromkeys(SHARES, 0.0) | {"audit": 2.0}
# Round traffic that never stops must not starve these classes, so each second of waiting costs one of credit.
CREDITED_CLASSES: tuple[WorkClass, ...] = ("repair", "restoration")
MAX_CREDIT_SECONDS, CREDIT_PER_SECOND = 40.0, 3.0
# A round needs CPU time however small its updates are, and a restoration starts handshakes on every node.
RESTORATION_YIELD_SECONDS = 2.0
PEER_TIMEOUT_FACTOR = 1.6
MIN_COST_BYTES = 10_000
# A handshake costs as much CPU time as a transfer of this size.
HANDSHAKE_COST_BYTES = 2**20
# A round's transfer contends for this multiple of its time on an idle link, which covers its encoding, its
# parity shards and the other transfers that share the link.
CONTENTION_FACTOR = 4.0
BYTE_RATE_PER_MBIT = 10**6 / 8
# The event loop rounds a shorter wait to none, and a new block can end the traffic during a longer one.
MIN_WAIT_SECONDS, MAX_WAIT_SECONDS = 0.001, 0.1


class _Credit:
    """The seconds for which a class may still wait. Without any, it is exempt until it has all again."""

    def __init__(self) -> None:
        self._seconds = MAX_CREDIT_SECONDS
        self._update_time = self._wait_end_time = self._exemption_end_time = -math.inf

    def is_exempt(self, now: float) -> bool:
        is_waiting = self._wait_end_time > self._update_time
        waited_seconds = min(now, self._wait_end_time) - self._update_time if is_waiting else 0.0
        gain = CREDIT_PER_SECOND * (now - self._update_time - waited_seconds)
        self._seconds = min(MAX_CREDIT_SECONDS, max(0.0, self._seconds - waited_seconds) + gain)
        self._update_time = now
        if waited_seconds and not self._seconds:
            self._wait_end_time = now
            self._exemption_end_time = now + MAX_CREDIT_SECONDS / CREDIT_PER_SECOND
        return now < self._exemption_end_time

    def record_wait(self, end_time: float) -> None:
        """The class waits from the last call of `is_exempt` until `end_time`."""
        self._wait_end_time = end_time


class Pacer:
    """One token bucket for each class of the background work of a node of `organization`."""

    def __init__(
        self, replica: LedgerReplica, organization: str, read_clock: Callable[[], float] = time.monotonic
    ) -> None:
        self._replica, self._organization, self._read_clock = replica, organization, read_clock
        self._queues: defaultdict[WorkClass, asyncio.Lock] = defaultdict(asyncio.Lock)
        # The time up to which each class has used its share.
        self._used_times = dict.fromkeys(SHARES, -math.inf)
        self._credits = {work_class: _Credit() for work_class in CREDITED_CLASSES}
        self._traffic_end_time = self._round_change_time = -math.inf
        # By task: its last state, and when the traffic that follows that state is expected to end.
        self._observed = {
            state.task: (state.selected_task, -math.inf) for state in replica.state.list_tasks()
        }

    def _compute_end_time(self, byte_count: int) -> float:
        """A transfer also needs the link of a peer, which can be slower than the local one."""
        rates = self._replica.config.link_rates
        link_mbit = min(rates[self._organization], statistics.median_low(rates.values()))
        return self._read_clock() + CONTENTION_FACTOR * byte_count / (link_mbit * BYTE_RATE_PER_MBIT)

    def record_round_traffic(self, blob_bytes: int) -> None:
        """Call when an update or a model of `blob_bytes` is in transfer."""
        self._traffic_end_time = max(self._traffic_end_time, self._compute_end_time(blob_bytes))

    def observe_ledger(self) -> None:
        """Call after each batch of blocks. A round uses links also if none of its bytes reach this node."""
        previous, self._observed = self._observed, {}
        for head in self._replica.list_tasks():
            task, state = head.state.task, head.state.selected_task
            previous_state, end_time = previous.get(task, (None, -math.inf))
            if state != previous_state:
                definition = self._replica.genesis.get_definition(head.config)
                is_masked = head.state.masked_round is not None
                length = definition.masked_shape.length if is_masked else definition.update_length
                blob_count = len(state.round.updates) if state.round.phase == "closed" else 0
                end_time = self._compute_end_time(max(1, blob_count) * length)
                self._round_change_time = self._read_clock()
            self._observed[task] = state, end_time

    def compute_traffic_seconds(self) -> float:
        """Return how much longer the round traffic is expected to last, or 0."""
        end_time = max([self._traffic_end_time, *(end_time for _, end_time in self._observed.values())])
        return max(0.0, end_time - self._read_clock())

    def _compute_contention_seconds(self, work_class: WorkClass) -> float:
        seconds = self.compute_traffic_seconds()
        if work_class == "restoration":
            return max(seconds, self._round_change_time + RESTORATION_YIELD_SECONDS - self._read_clock())
        return seconds

    def _compute_paced_seconds(self, work_class: WorkClass, byte_count: int, link_mbit: int) -> float:
        nodes = self._replica.config.members_by_name[self._organization].storage_nodes
        node_rate = link_mbit * BYTE_RATE_PER_MBIT / max(1, sum(node.state != "lost" for node in nodes))
        return max(byte_count, MIN_COST_BYTES) / (SHARES[work_class] * node_rate)

    def compute_peer_timeout(self, work_class: WorkClass, byte_count: int) -> float:
        """Return over the time that a peer on the median link needs for the work during round traffic."""
        link_mbit = statistics.median_low(self._replica.config.link_rates.values())
        return PEER_TIMEOUT_FACTOR * self._compute_paced_seconds(work_class, byte_count, link_mbit)

    def take_budget(self, work_class: WorkClass, byte_count: int) -> float:
        """Return 0 if work on `byte_count` bytes may start now, or else the seconds until the next call."""
        if not (traffic_seconds := self._compute_contention_seconds(work_class)):
            return 0.0
        now, credit = self._read_clock(), self._credits.get(work_class)
        if credit and credit.is_exempt(now):
            self._used_times[work_class] = now
            return 0.0
        used_time = max(self._used_times[work_class], now - BURST_SECONDS[work_class])
        if used_time > now:
            if credit:
                credit.record_wait(min(used_time, now + traffic_seconds))
            return max(MIN_WAIT_SECONDS, min(used_time - now, traffic_seconds, MAX_WAIT_SECONDS))
        link_mbit = self._replica.config.link_rates[self._organization]
        self._used_times[work_class] = used_time + self._compute_paced_seconds(
            work_class, byte_count, link_mbit
        )
        return 0.0

    async def _wait_in_queue(self, work_class: WorkClass, byte_count: int) -> None:
        async with self._queues[work_class]:
            while seconds := self.take_budget(work_class, byte_count):
                await asyncio.sleep(seconds)

    async def wait_for_budget(
        self, work_class: WorkClass, byte_count: int, max_seconds: float | None = None
    ) -> None:
        """Return when work on `byte_count` bytes may start, or after `max_seconds`."""
        if self._compute_contention_seconds(work_class):
            await wait_at_most(self._wait_in_queue(work_class, byte_count), max_seconds)
