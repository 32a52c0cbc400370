"""The repair queue: blobs with a shard on a lost or draining node, or with a damaged shard here."""

import asyncio
import heapq
import logging
import sqlite3
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from fractions import Fraction
from typing import TypeAlias

from fedvault.errors import FedvaultError, UnavailableError
from fedvault.formats.state import BlobEntry
from fedvault.runtime.tasks import gather_all, wait_at_most
from fedvault.services.storage.assignments import FIRST_POSITION, NEVER, Assignment, Position
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.rebuilder import Rebuilder
from fedvault.services.storage.relocations import MAX_PENDING_RELOCATIONS, Relocator
from fedvault.services.storage.repairer_election import MAX_TERM_SECONDS, RepairerElection
from fedvault.services.storage.restoration import Restorer
from fedvault.services.storage.shard_files import compute_file_size
from fedvault.shards.errors import InvalidBlobError

# With several repairs, the scheduler has reads to start while other blobs wait for a table, a last source or
# an upload. Each costs about 20 MB with 60 MB blobs (journal/205).
CONCURRENT_REPAIRS = 6
# Restorations whose shards have this size together count as one repair, which bounds their memory.
RESTORATION_BYTES_PER_REPAIR = 40 * 10**6
# A pass starts again after this long, because this node may have been elected for a more urgent blob.
MAX_PASS_SECONDS = 30.0
# A skipped page counts for at most this long, so that a pause of the process does not extend a pass.
MAX_SKIPPED_PAGE_SECONDS = 1.0
MIN_PASS_INTERVAL_SECONDS = 0.5
MAX_SCAN_CPU_FRACTION = 0.05
MIN_RETRY_SECONDS = 2.0
# This delay is also the longest that a blob stays degraded after the cause of a failed repair has ended.
MAX_RETRY_SECONDS = 30.0
UNPLACEABLE_RETRY_SECONDS = 600.0
RATE_WINDOW_SECONDS = 30.0
# Nodes that fail together are declared one by one, and the first repairs slow the later declarations.
DECLARATION_GAP_SECONDS = 10.0
# A member's changes to its nodes count for the first of these times, once in each period of the second.
CHANGE_BURST_SECONDS = 30.0
REPEATED_CHANGE_SECONDS = 2 * MAX_TERM_SECONDS
HOLDER_POLL_SECONDS = 0.05

# A heap of (failure time, index in the scan, position). Positions of different tasks are not comparable.
_RetryHeap: TypeAlias = list[tuple[float, int, Position]]

logger = logging.getLogger(__name__)


class Repairer:
    """The scheduler of a node's repairs. Retry times outlive the process, so they use `read_wall_clock`."""

    def __init__(
        self,
        node: NodeContext,
        read_clock: Callable[[], float] = time.monotonic,
        read_wall_clock: Callable[[], float] = time.time,
    ) -> None:
        self._read_clock, self._read_wall_clock = read_clock, read_wall_clock
        self._node, self._database = node, node.database
        self.rebuilder = Rebuilder(node, read_clock)
        self.relocator = Relocator(node, read_clock)
        self.restorer = Restorer(node, self.rebuilder)
        self.election = RepairerElection(node, read_clock)
        # The part of one of the CONCURRENT_REPAIRS that each job takes.
        self._running: dict[Position, Fraction] = {}
        self._job_ended = asyncio.Event()
        self._planned_digest = b""
        self._config_changed = asyncio.Event()
        self._pass_outdated = asyncio.Event()
        self._failing_since: float | None = None
        # By blob whose last repair has failed: when. Unlike `retry_at`, a new config does not reset it.
        self._failure_times: dict[Position, float] = {}
        # The blob that `_start_retry` has started last.
        self._retry_position: Position | None = None
        self._declaration_time = float("-inf")
        self._node_states = {node_id: item.state for node_id, item in node.replica.config.nodes.items()}
        self._first_change_times: dict[str, float] = {}
        # (end time, start time, shard bytes) of recent repairs.
        self._completions: deque[tuple[float, float, int]] = deque(maxlen=1024)
        node.follower.listeners.append(lambda blocks: self._handle_blocks())

    def _record_node_states(self) -> None:
        """Restart the timeouts if a node is new or has a new state, which gives every repairer new work.

        A member can change its nodes at will, so while there is a queue its repeated changes do not count.
        """
        now, config = self._read_clock(), self._node.replica.config
        previous = self._node_states
        self._node_states = {node_id: item.state for node_id, item in config.nodes.items()}
        if not self._database.list_repair_queue(None, 1):
            self._first_change_times.clear()
        for node_id, state in self._node_states.items() - previous.items():
            owner = config.node_owners[node_id].name
            first_time = self._first_change_times.get(owner, float("-inf"))
            if now > first_time + REPEATED_CHANGE_SECONDS:
                first_time = self._first_change_times[owner] = now
            if now < first_time + CHANGE_BURST_SECONDS:
                self.election.restart()
                if state != "active":
                    self._declaration_time = now

    def _handle_blocks(self) -> None:
        if self._node.replica.state.config_digest != self._planned_digest:
            self._record_node_states()
            self._config_changed.set()
        # A block can assign this node a damaged shard, or make it the first holder of a degraded blob.
        if self._database.list_repair_queue(None, 1):
            self._node.repair_needed.set()

    def get_rate(self) -> float:
        """Return the shard bytes restored per second, recently."""
        now = self._read_clock()
        recent = [item for item in self._completions if item[0] > now - RATE_WINDOW_SECONDS]
        return sum(item[2] for item in recent) / (now - min(item[1] for item in recent)) if recent else 0.0

    async def _wait_for_new_config(self, timeout: float) -> bool:
        replica, config = self._node.replica, self._node.replica.config
        return await self._node.follower.wait_until(lambda: replica.config is not config, timeout)

    async def update_queue(self) -> None:
        """Recompute every assignment's redundancy, a page at a time, and wait for the next config."""
        node = self._node
        self._config_changed.clear()
        if not self._planned_digest:
            self.election.restart()
        self._planned_digest, position = node.replica.state.config_digest, FIRST_POSITION
        self._failing_since = None
        has_inactive_node = any(item.state != "active" for item in node.replica.config.nodes.values())
        if has_inactive_node or self._database.list_repair_queue(None, 1):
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
        node.repair_needed.set()
        await self._config_changed.wait()

    def _postpone(self, position: Position, retry_at: float) -> None:
        if assignment := self._database.find_assignment(position):
            self._database.put_assignment(replace(assignment, retry_at=retry_at))

    def _get_retry_time(self) -> float:
        """The backoff is half the time for which every repair has failed."""
        now = self._read_wall_clock()
        self._failing_since = self._failing_since or now
        return now + min(max(MIN_RETRY_SECONDS, (now - self._failing_since) / 2), MAX_RETRY_SECONDS)

    def _is_repairable_in_place(self, assignment: Assignment) -> bool:
        return assignment.is_damaged and self._node.can_repair_in_place

    async def _wait_for_declarations(self, entry: BlobEntry) -> None:
        """While node states are changing, wait until each holder is either connected or declared lost.

        Otherwise the blob would be read again for each holder that is about to be declared.
        """
        node = self._node

        async def connect_holders() -> bool:
            holders = (node.replica.config.nodes[node_id] for node_id in set(entry.holders) - {node.node_id})
            endpoints = [holder.endpoint for holder in holders if holder.state == "active"]
            with suppress(FedvaultError, TimeoutError):
                async with asyncio.timeout(HOLDER_POLL_SECONDS):
                    if not any(map(node.pool.is_down, endpoints)):
                        await gather_all(map(node.pool.connect, endpoints))
                        return True
            return False

        while self._read_clock() < self._declaration_time + DECLARATION_GAP_SECONDS:
            if await connect_holders():
                return
            await self._wait_for_new_config(HOLDER_POLL_SECONDS)

    async def _repair_blob(self, assignment: Assignment) -> None:
        node, entry, start_time = self._node, assignment.entry, self._read_clock()
        await self._wait_for_declarations(entry)
        # A job that started as a restoration has not reserved the memory of a move, so a later job moves.
        is_elected = self._running[assignment.position] == 1 and self.election.is_elected(entry)
        movable = list(self.relocator.plan_moves(entry)) if is_elected else []
        in_place = [assignment.shard_index] if self._is_repairable_in_place(assignment) else []
        if not movable and not in_place:
            # A node whose term ended while the job was queued can be elected again, so it has no backoff.
            if is_elected:
                # No node can take the shard within the caps. A new config ends this backoff.
                self._postpone(assignment.position, self._read_wall_clock() + UNPLACEABLE_RETRY_SECONDS)
            return
        if movable:
            images = await self.rebuilder.obtain_shards(assignment, movable + in_place)
        else:
            images = {assignment.shard_index: await self.restorer.obtain_own_shard(assignment)}
        for index in in_place:
            await node.write_shard(images.pop(index), assignment.key.generation)
        placed_count = await self.relocator.relocate(entry, images) if images else 0
        if restored_count := placed_count + len(in_place):
            self._failing_since = None
            self._failure_times.pop(assignment.position, None)
            size = restored_count * compute_file_size(entry.blob.header)
            self._completions.append((self._read_clock(), start_time, size))
            node.counters["repaired_shards"] += restored_count
        if placed_count < len(images):
            raise UnavailableError(f"no node took {len(images) - placed_count} of its shards")

    async def _run_job(self, position: Position) -> None:
        try:
            with suppress(sqlite3.OperationalError):
                try:
                    assignment = self._database.find_assignment(position)
                    if assignment and assignment.redundancy is not None:
                        await self._repair_blob(assignment)
                except InvalidBlobError as error:
                    logger.error("%s, so they cannot be repaired", error)
                    self._postpone(position, NEVER)
                except FedvaultError as error:
                    logger.warning("cannot repair round %s, member=%r yet: %s", *position, error)
                    self._failure_times[position] = self._read_clock()
                    self._postpone(position, self._get_retry_time())
        finally:
            del self._running[position]
            self.relocator.has_more_work = bool(self._running)
            self._job_ended.set()

    def _is_due(self, assignment: Assignment) -> bool:
        position = assignment.position
        if (
            position in self._running
            or position in self.relocator.pending
            or assignment.retry_at > self._read_wall_clock()
        ):
            return False
        is_responsible = self._is_repairable_in_place(assignment) or self.election.is_elected(
            assignment.entry
        )
        # Unreadable blobs are first in the queue, so attempts at them would starve the others.
        return is_responsible and self._node.has_enough_sources(assignment.entry)

    def _compute_job_cost(self, entry: BlobEntry) -> Fraction:
        """A move reads `data_shards` shards, and a restoration receives only one (journal/315)."""
        if self.election.is_elected(entry):
            return Fraction(1)
        header = entry.blob.header
        memory_cost = Fraction(compute_file_size(header), RESTORATION_BYTES_PER_REPAIR)
        return min(Fraction(1), max(Fraction(1, header.code.data_shards), memory_cost))

    async def _start_job(self, assignment: Assignment) -> None:
        position, cost = assignment.position, self._compute_job_cost(assignment.entry)
        while sum(self._running.values(), cost) > CONCURRENT_REPAIRS:
            self._job_ended.clear()
            await self._job_ended.wait()
        while len(self.relocator.pending) >= MAX_PENDING_RELOCATIONS:
            await asyncio.sleep(MIN_PASS_INTERVAL_SECONDS)
        self._running[position] = cost
        self.relocator.has_more_work = True
        self._node.start_task(self._run_job(position))

    def _is_likely_to_fail(self, assignment: Assignment) -> bool:
        """Any failure defers its blob, so no cause can starve the queue. Penalties only predict the first."""
        entry = assignment.entry
        return (
            assignment.position in self._failure_times
            or self.rebuilder.needs_failing_member(entry)
            or (not self._is_repairable_in_place(assignment) and self.relocator.needs_failing_member(entry))
        )

    def _get_failure_time(self, position: Position) -> float:
        return self._failure_times.get(position, float("-inf"))

    async def _start_job_if_due(self, position: Position) -> bool:
        assignment = self._database.find_assignment(position)
        if assignment is None or assignment.redundancy is None or not self._is_due(assignment):
            return False
        await self._start_job(assignment)
        return True

    async def _start_retry(self, failed: _RetryHeap) -> None:
        """Keep one slot for the least recently failed blob, and remove it from `failed`.

        A member can requeue its shards many times, which would otherwise precede every retry (journal/400).
        """
        if failed and self._retry_position not in self._running:
            failure_time, _, position = heapq.heappop(failed)
            self._retry_position = position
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
        self, positions: list[Position], failed: _RetryHeap, skipped_seconds: float
    ) -> bool:
        """Return whether the pass has reached its end. The deadline is new, because the scan may be long.

        The blob that has failed most recently is last, so every deferred blob gets an attempt.
        """
        start_time = self._read_clock()
        for position in sorted(positions, key=self._get_failure_time):
            if not await self._start_job_if_due(position):
                await asyncio.sleep(0)
                continue
            await self._start_retry(failed)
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
        failed: _RetryHeap = []
        node.repair_needed.clear()
        self._pass_outdated.clear()
        while True:
            page_start_time, is_page_skipped = self._read_clock(), True
            # CPU time: a pause of the process during the scan must not multiply into the sleep below.
            start_time = time.thread_time()
            page = self._database.list_repair_queue(last)
            due = [assignment for assignment in page if self._is_due(assignment)]
            scan_seconds += time.thread_time() - start_time
            if not page:
                break
            for assignment in due:
                if self._is_likely_to_fail(assignment):
                    deferred.append(assignment.position)
                    if (failure_time := self._failure_times.get(assignment.position)) is not None:
                        heapq.heappush(failed, (failure_time, len(deferred), assignment.position))
                    await asyncio.sleep(0)
                    continue
                is_page_skipped = False
                await self._start_job(assignment)
                await self._start_retry(failed)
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
            self._failing_since = None
            self._failure_times.clear()
        await wait_at_most(self._pass_outdated.wait(), scan_seconds / MAX_SCAN_CPU_FRACTION)
        await wait_at_most(node.repair_needed.wait(), MIN_PASS_INTERVAL_SECONDS if last else None)
