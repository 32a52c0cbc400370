"""Attempts at the repair of single blobs: their memory limit, their transfers and their backoff."""

import asyncio
import logging
import time
from collections import deque
from collections.abc import Callable
from dataclasses import replace
from fractions import Fraction

from fedvault.errors import FedvaultError, UnavailableError
from fedvault.formats.state import BlobEntry
from fedvault.services.storage.assignments import NEVER, Assignment, Position
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.repair.node_states import NodeStateTracker
from fedvault.services.storage.repair.rebuilder import Rebuilder, discard_drafts
from fedvault.services.storage.repair.relocations import MAX_PENDING_RELOCATIONS, Relocator
from fedvault.services.storage.repair.repairer_election import RepairerElection
from fedvault.services.storage.repair.restoration import Restorer
from fedvault.shards.errors import InvalidBlobError
from fedvault.shards.file_layout import compute_file_size

# With several repairs, the scheduler has reads to start while other blobs wait for a table, a last source or
# an upload. Each costs about 20 MB with 60 MB blobs (journal/205).
CONCURRENT_REPAIRS = 6
# Restorations whose shards have this size together count as one repair, which bounds their memory.
RESTORATION_BYTES_PER_REPAIR = 40 * 10**6
MIN_RETRY_SECONDS = 2.0
# This delay is also the longest that a blob stays degraded after the cause of a failed repair has ended.
MAX_RETRY_SECONDS = 30.0
UNPLACEABLE_RETRY_SECONDS = 600.0
RATE_WINDOW_SECONDS = 30.0
PENDING_POLL_SECONDS = 0.5

logger = logging.getLogger(__name__)


class RepairJobs:
    """A node's running repairs, and the outcomes of earlier ones.

    Retry times use the monotonic `read_clock`. The first scan of a new process resets the stored ones.
    """

    def __init__(
        self,
        node: NodeContext,
        election: RepairerElection,
        node_states: NodeStateTracker,
        read_clock: Callable[[], float],
    ) -> None:
        self._read_clock = read_clock
        self._node, self._database = node, node.database
        self._election, self._node_states = election, node_states
        self.rebuilder = Rebuilder(node, read_clock)
        self.relocator = Relocator(node, read_clock)
        self.restorer = Restorer(node, self.rebuilder)
        # The part of one of the CONCURRENT_REPAIRS that each job takes.
        self._running: dict[Position, Fraction] = {}
        self._job_ended = asyncio.Event()
        self._failing_since: float | None = None
        # By blob whose last repair has failed: when. Unlike `retry_at`, a new config does not reset it.
        # The attempts that an earlier process failed or did not finish precede those of this one.
        attempts = self._database.list_attempts()
        self._failure_times = {item: float(index - len(attempts)) for index, item in enumerate(attempts)}
        # (end time, start time, shard bytes) of recent repairs.
        self._completions: deque[tuple[float, float, int]] = deque(maxlen=1024)

    def is_running(self, position: Position | None) -> bool:
        return position in self._running

    def find_failure_time(self, position: Position) -> float | None:
        return self._failure_times.get(position)

    def reset_backoff(self) -> None:
        self._failing_since = None

    def clear_failures(self) -> None:
        self.reset_backoff()
        self._database.delete_attempts(self._failure_times)
        self._failure_times.clear()

    def get_rate(self) -> float:
        """Return the shard bytes restored per second, recently."""
        now = self._read_clock()
        recent = [item for item in self._completions if item[0] > now - RATE_WINDOW_SECONDS]
        return sum(item[2] for item in recent) / (now - min(item[1] for item in recent)) if recent else 0.0

    def _postpone(self, position: Position, retry_at: float) -> None:
        if assignment := self._database.find_assignment(position):
            self._database.put_assignment(replace(assignment, retry_at=retry_at))

    def _get_retry_time(self) -> float:
        """The backoff is half the time for which every repair has failed."""
        now = self._read_clock()
        self._failing_since = self._failing_since or now
        return now + min(max(MIN_RETRY_SECONDS, (now - self._failing_since) / 2), MAX_RETRY_SECONDS)

    def _is_repairable_in_place(self, assignment: Assignment) -> bool:
        return assignment.is_damaged and self._node.can_restore(assignment)

    def is_due(self, assignment: Assignment) -> bool:
        position = assignment.position
        if (
            position in self._running
            or position in self.relocator.pending
            or assignment.retry_at > self._read_clock()
        ):
            return False
        is_responsible = self._is_repairable_in_place(assignment) or (
            self._election.is_elected(assignment.entry)
            and not self.relocator.are_recipients_down(assignment.entry)
        )
        # Unreadable blobs are first in the queue, so attempts at them would starve the others.
        return is_responsible and self._node.has_enough_sources(assignment.entry)

    def is_likely_to_fail(self, assignment: Assignment) -> bool:
        """Any failure defers its blob, so no cause can starve the queue. Penalties only predict the first."""
        entry = assignment.entry
        return (
            assignment.position in self._failure_times
            or self.rebuilder.needs_failing_member(entry)
            or (not self._is_repairable_in_place(assignment) and self.relocator.needs_failing_member(entry))
        )

    async def _repair_blob(self, assignment: Assignment) -> None:
        node, entry, start_time = self._node, assignment.entry, self._read_clock()
        await self._node_states.wait_for_declarations(entry)
        # A job that started as a restoration has not reserved the memory of a move, so a later job moves.
        is_elected = self._running[assignment.position] == 1 and self._election.is_elected(entry)
        movable = list(self.relocator.plan_moves(entry)) if is_elected else []
        in_place = [assignment.shard_index] if self._is_repairable_in_place(assignment) else []
        if in_place and node.archive:
            # An archived shard has no space reserved on the disk, so its restoration needs free capacity.
            try:
                await node.quota.check_capacity(compute_file_size(entry.blob.header), "repair")
            except UnavailableError:
                if not movable:
                    raise
                in_place = []
        if not movable and not in_place:
            # A node whose term ended while the job was queued can be elected again, so it has no backoff.
            if is_elected:
                # No node can take the shard within the caps. A new config ends this backoff.
                self._postpone(assignment.position, self._read_clock() + UNPLACEABLE_RETRY_SECONDS)
            return
        if movable:
            images = await self.rebuilder.obtain_shards(assignment, movable + in_place)
        else:
            images = {assignment.shard_index: await self.restorer.obtain_own_shard(assignment)}
        drafts = list(images.values())
        try:
            for index in in_place:
                await node.write_shard(images.pop(index), assignment.key.generation)
            placed_count = await self.relocator.relocate(entry, images) if images else 0
        finally:
            await discard_drafts(drafts)
        if restored_count := placed_count + len(in_place):
            self.reset_backoff()
            self._failure_times.pop(assignment.position, None)
            size = restored_count * compute_file_size(entry.blob.header)
            self._completions.append((self._read_clock(), start_time, size))
            node.counters["repaired_shards"] += restored_count
        if placed_count < len(images):
            raise UnavailableError(f"no node took {len(images) - placed_count} of its shards")

    async def _run_job(self, position: Position) -> None:
        try:
            assignment = self._database.find_assignment(position)
            if assignment and assignment.redundancy is not None:
                self._database.record_attempt(position, time.time())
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
        if position not in self._failure_times:
            self._database.delete_attempts([position])

    def _compute_job_cost(self, entry: BlobEntry) -> Fraction:
        """A move reads `data_shards` shards, and a restoration receives only one (journal/315)."""
        if self._election.is_elected(entry):
            return Fraction(1)
        header = entry.blob.header
        memory_cost = Fraction(compute_file_size(header), RESTORATION_BYTES_PER_REPAIR)
        return min(Fraction(1), max(Fraction(1, header.code.data_shards), memory_cost))

    async def start_job(self, assignment: Assignment) -> None:
        position, cost = assignment.position, self._compute_job_cost(assignment.entry)
        while sum(self._running.values(), cost) > CONCURRENT_REPAIRS:
            self._job_ended.clear()
            await self._job_ended.wait()
        while len(self.relocator.pending) >= MAX_PENDING_RELOCATIONS:
            await asyncio.sleep(PENDING_POLL_SECONDS)
        self._running[position] = cost
        self.relocator.has_more_work = True
        self._node.start_task(self._run_job(position))
