"""The order of the repair queue: blobs with a shard that has to move, or a damaged shard here."""

import asyncio
import heapq
import time
from collections.abc import Callable
from typing import TypeAlias

from fedvault.runtime.tasks import wait_at_most
from fedvault.services.storage.assignments import FIRST_POSITION, Position
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.repair.node_states import NodeStateTracker
from fedvault.services.storage.repair.repair_jobs import RepairJobs
from fedvault.services.storage.repair.repairer_election import RepairerElection

# A pass starts again after this long, because this node may have been elected for a more urgent blob.
MAX_PASS_SECONDS = 30.0
# A skipped page counts for at most this long, so that a pause of the process does not extend a pass.
MAX_SKIPPED_PAGE_SECONDS = 1.0
MIN_PASS_INTERVAL_SECONDS = 0.5
MAX_SCAN_CPU_FRACTION = 0.05

# By whether the blobs survive no further loss: a heap of (failure time, index in the scan, position).
# Positions of different tasks are not comparable.
_RetryHeaps: TypeAlias = dict[bool, list[tuple[float, int, Position]]]


class Repairer:
    """The scheduler of a node's repairs."""

    def __init__(self, node: NodeContext, read_clock: Callable[[], float] = time.monotonic) -> None:
        self._node, self._database, self._read_clock = node, node.database, read_clock
        self.election = RepairerElection(node, read_clock)
        self._node_states = NodeStateTracker(node, self.election, read_clock)
        self.jobs = RepairJobs(node, self.election, self._node_states, read_clock)
        self._planned_digest = b""
        self._planned_caps: tuple[int, int, int] | None = None
        self._config_changed = asyncio.Event()
        self._pass_outdated = asyncio.Event()
        # The blob that `_start_retries` has started last, for each key of _RetryHeaps.
        self._retry_positions: dict[bool, Position] = {}
        node.follower.listeners.append(lambda blocks: self._handle_blocks())

    def _handle_blocks(self) -> None:
        if self._node.replica.state.config_digest != self._planned_digest:
            self._node_states.record_changes()
            self._config_changed.set()
        # A block can assign this node a damaged shard, or make it the first holder of a degraded blob.
        if self._database.list_repair_queue(None, 1):
            self._node.repair_needed.set()

    async def update_queue(self) -> None:
        """Recompute every assignment's redundancy, a page at a time, and wait for the next config."""
        node = self._node
        self._config_changed.clear()
        if not self._planned_digest:
            self.election.restart()
        self._planned_digest, position = node.replica.state.config_digest, FIRST_POSITION
        self.jobs.reset_backoff()
        has_inactive_node = any(item.state != "active" for item in node.replica.config.nodes.values())
        # The caps apply to stored blobs only from version 3.
        config = node.replica.config
        caps = config.storage.member_cap, config.storage.region_cap, config.version
        has_new_caps = caps != self._planned_caps
        if has_new_caps and self._planned_caps:
            self.election.restart()
        if has_inactive_node or has_new_caps or self._database.list_repair_queue(None, 1):
            # A new config does not end the scan: frequent changes would keep the last blobs out of the queue.
            while page := self._database.list_assignments(position):
                with self._database.open_transaction():
                    for assignment in page:
                        node.replica.refresh_assignment(assignment)
                position = page[-1].position
                node.repair_needed.set()
                await asyncio.sleep(0)
                await node.pacer.wait_for_budget("repair", 0)
            self._pass_outdated.set()
        self._planned_caps = caps
        node.repair_needed.set()
        await self._config_changed.wait()

    def _get_failure_time(self, position: Position) -> float:
        failure_time = self.jobs.find_failure_time(position)
        return float("-inf") if failure_time is None else failure_time

    async def _start_job_if_due(self, position: Position) -> bool:
        assignment = self._database.find_assignment(position)
        if assignment is None or assignment.redundancy is None or not self.jobs.is_due(assignment):
            return False
        await self.jobs.start_job(assignment)
        return True

    async def _start_retries(self, failed: _RetryHeaps) -> None:
        """Keep one slot for the least recently failed blob of each heap, and remove it from `failed`.

        A member can requeue its shards many times, which would otherwise precede every retry (journal/400).
        """
        for is_urgent, heap in failed.items():
            if heap and not self.jobs.is_running(self._retry_positions.get(is_urgent)):
                failure_time, _, position = heapq.heappop(heap)
                self._retry_positions[is_urgent] = position
                # The time differs if this pass has already made an attempt.
                if self._get_failure_time(position) == failure_time:
                    await self._start_job_if_due(position)

    def _is_pass_over(self, start_time: float, skipped_seconds: float) -> bool:
        """The next pass scans the skipped pages again, so jobs start for at least as long (journal/405)."""
        now = self._read_clock()
        return now >= start_time + skipped_seconds and (
            self._pass_outdated.is_set() or now > start_time + MAX_PASS_SECONDS
        )

    async def _start_deferred_jobs(
        self, positions: list[Position], failed: _RetryHeaps, skipped_seconds: float
    ) -> bool:
        """Return whether the pass has reached its end. The deadline is new, because the scan may be long.

        The blob that has failed most recently is last, so every deferred blob gets an attempt.
        """
        start_time = self._read_clock()
        for position in sorted(positions, key=self._get_failure_time):
            if not await self._start_job_if_due(position):
                await asyncio.sleep(0)
                continue
            await self._start_retries(failed)
            if self._is_pass_over(start_time, skipped_seconds):
                return False
        return True

    async def run_pass(self) -> None:
        """Start the repairs that are due, least redundancy first, and wait until more may be.

        Those that are likely to fail come last. A member could otherwise fail them forever, and every pass
        would end before the blobs after them.
        """
        node, last, scan_seconds, deferred = self._node, None, 0.0, list[Position]()
        # `skipped_seconds` is the duration of the pages that have started no job.
        pass_start_time, skipped_seconds = self._read_clock(), 0.0
        failed: _RetryHeaps = {True: [], False: []}
        node.repair_needed.clear()
        self._pass_outdated.clear()
        while True:
            page_start_time, is_page_skipped = self._read_clock(), True
            # CPU time: a pause of the process during the scan must not multiply into the sleep below.
            start_time = time.thread_time()
            page = self._database.list_repair_queue(last)
            due = [assignment for assignment in page if self.jobs.is_due(assignment)]
            scan_seconds += time.thread_time() - start_time
            if not page:
                break
            for assignment in due:
                if self.jobs.is_likely_to_fail(assignment):
                    deferred.append(assignment.position)
                    if (failure_time := self.jobs.find_failure_time(assignment.position)) is not None:
                        heap = failed[assignment.redundancy == 0]
                        heapq.heappush(heap, (failure_time, len(deferred), assignment.position))
                    await asyncio.sleep(0)
                    continue
                is_page_skipped = False
                await self.jobs.start_job(assignment)
                await self._start_retries(failed)
                if self._is_pass_over(pass_start_time + skipped_seconds, skipped_seconds):
                    return
            last = page[-1]
            await asyncio.sleep(0)
            await node.pacer.wait_for_budget("repair", 0)
            if is_page_skipped:
                skipped_seconds += min(self._read_clock() - page_start_time, MAX_SKIPPED_PAGE_SECONDS)
        if not await self._start_deferred_jobs(deferred, failed, skipped_seconds):
            return
        if last is None:
            self.jobs.clear_failures()
        await wait_at_most(self._pass_outdated.wait(), scan_seconds / MAX_SCAN_CPU_FRACTION)
        await wait_at_most(node.repair_needed.wait(), MIN_PASS_INTERVAL_SECONDS if last else None)
