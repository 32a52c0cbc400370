"""Finds damage: the inventory compares files with assignments, and the scrub verifies their bytes."""

import asyncio
import secrets
import time
from collections.abc import AsyncIterator
from contextlib import suppress

from msgspec.structs import replace

from fedvault.errors import RefusedError, UnavailableError
from fedvault.formats.config import Identity
from fedvault.formats.encoding import decode_typed
from fedvault.formats.round_ids import build_round_id
from fedvault.formats.storage_requests import RunScrub, ScrubReport
from fedvault.remote.node_probes import compute_probe_interval
from fedvault.runtime.tasks import sleep_until_tick, wait_at_most
from fedvault.services.storage.archive.object_store import ArchiveError
from fedvault.services.storage.assignments import FIRST_POSITION, Assignment, Position
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.own_state import OwnStateController
from fedvault.services.storage.repair.repairer_election import TAKEOVER_SECONDS
from fedvault.services.storage.shard_files import ROUNDS_PER_BUCKET, UnusableShardError
from fedvault.shards.file_layout import compute_file_size
from fedvault.shards.geometry import Geometry

# The pauses of one pass add up to this period. It leaves a day of the promised 14 for the reads and for round
# traffic.
SCRUB_PERIOD_SECONDS = 13 * 86_400
# A small store is scrubbed sooner, at a rate that costs nothing.
MIN_SCRUB_BYTES_PER_SECOND = 65_536
MIN_SCRUB_INTERVAL_SECONDS = 2.0
MIN_INVENTORY_INTERVAL_SECONDS = 20.0
MAX_INVENTORY_TIME_FRACTION = 0.002
MAX_FOREIGN_SCRUB_TIME_FRACTION = 0.1
REPAIR_POLL_SECONDS = 0.05
RECONNECT_SECONDS = 3.0


class Scrubber:
    def __init__(self, node: NodeContext, own_state: OwnStateController) -> None:
        self._node, self._database, self._own_state = node, node.database, own_state
        self._report: ScrubReport | None = None
        self._scrub_requested, self._scrub_ended = asyncio.Event(), asyncio.Event()
        self._next_foreign_scrub_time, self._is_foreign_scrub = 0.0, False
        # The continuous scrub verifies these first, without pauses.
        self.unverified_assignments: list[Assignment] = []

    async def _check_bucket(self, task: str, bucket: int) -> None:
        node = self._node
        sizes = await asyncio.to_thread(node.files.list_bucket, build_round_id(task, bucket))
        bounds = (build_round_id(task, index * ROUNDS_PER_BUCKET) for index in (bucket, bucket + 1))
        for assignment in self._database.list_round_range(*bounds):
            key = assignment.key
            is_listed = sizes.pop(key, None) == compute_file_size(assignment.entry.blob.header)
            # The listing may be older than the file.
            if not is_listed and not assignment.is_damaged and not node.replica.is_file_present(assignment):
                node.mark_damaged(assignment.position, key, f"{key.file_name} is missing or truncated")
            elif is_listed and not assignment.is_damaged and node.archive:
                node.archive.record_local_file(assignment)
        with self._database.open_transaction():
            for key, size in sizes.items():
                self._database.add_unassigned(key, size, None, 0)

    async def _check_inventory(self) -> None:
        replica = self._node.replica
        for task in replica.list_task_names():
            for bucket in reversed(range(replica.get_round_number(task) // ROUNDS_PER_BUCKET + 1)):
                await self._check_bucket(task, bucket)
                await self._node.pacer.wait_for_budget("maintenance", 0)
        self._node.is_inventory_complete.set()

    async def run_inventory(self) -> None:
        start_time = time.process_time()
        await self._check_inventory()
        await self._database.verify_contents()
        duration = time.process_time() - start_time
        await asyncio.sleep(
            MIN_INVENTORY_INTERVAL_SECONDS + min(duration / MAX_INVENTORY_TIME_FRACTION, 3600)
        )

    async def _verify_shard(self, assignment: Assignment, *, samples_archive: bool = False) -> bool:
        """Return whether the shard's file is intact. A failure queues it for repair. Raise ArchiveError.

        A provider charges for each byte, so `samples_archive` reads one random stripe of an archived shard.
        """
        node, blob = self._node, assignment.entry.blob
        stripes = Geometry(blob.header).stripes
        is_sample = samples_archive and not assignment.is_damaged and node.is_archived(assignment.key)
        if is_sample:
            stripes = stripes[secrets.randbelow(len(stripes)) :][:1]
        try:
            async for shard in node.read_windows(blob, assignment.key, stripes):
                await node.pacer.wait_for_budget("maintenance", len(shard.data))
        except UnusableShardError:
            return False
        if is_sample:
            return True
        if node.archive:
            node.archive.clear_fault(assignment.key)
        # An operator may have restored the file, or a read error may have been transient.
        node.replica.set_damaged(assignment.position, assignment.key, False)
        node.counters["scrubbed_shards"] += 1
        return True

    def _compute_pause_seconds(self) -> float:
        totals = self._database.get_totals()
        shard_count = max(totals.assigned_count, 1)
        interval = max(
            totals.assigned_bytes / shard_count / MIN_SCRUB_BYTES_PER_SECOND, MIN_SCRUB_INTERVAL_SECONDS
        )
        return min(interval, SCRUB_PERIOD_SECONDS / shard_count)

    async def _scrub_shard(self, assignment: Assignment) -> None:
        """About one archived shard is sampled in each probe interval, however many there are."""
        node = self._node
        if not node.replica.is_assigned(assignment.position, assignment.key):
            return
        if node.is_archived(assignment.key):
            interval = compute_probe_interval(node.replica.config)
            if secrets.SystemRandom().uniform(0, interval) > self._compute_pause_seconds():
                return
        with suppress(ArchiveError):
            await self._verify_shard(assignment, samples_archive=True)

    async def scrub_next_shard(self) -> None:
        """One step of the continuous scrub, whose position survives restarts.

        A blob that was certified during the pass gets no pause, so that new blobs cannot prolong the pass.
        """
        while self.unverified_assignments:
            await self._scrub_shard(self.unverified_assignments.pop())
        database = self._database
        stored, start_index = (
            database.get_property("scrub_position"),
            database.get_property("scrub_start_index"),
        )
        page = database.list_assignments(decode_typed(stored, Position), 1) if stored else []
        if not page or not start_index:
            database.put_property("scrub_start_index", self._node.replica.state.record_count)
        if not (page and start_index and page[0].entry.ledger_index >= decode_typed(start_index, int)):
            await sleep_until_tick(self._compute_pause_seconds())
        for assignment in page or database.list_assignments(FIRST_POSITION, 1):
            database.put_property("scrub_position", assignment.position)
            await self._scrub_shard(assignment)

    def _is_repair_expected(self, assignment: Assignment) -> bool:
        """Return whether an attempt at a restoration is pending, or the shard is about to move."""
        node = self._node
        if self._own_state.is_move_expected() and self._own_state.is_replaceable(assignment):
            return True
        is_due = node.can_restore(assignment) and assignment.retry_at <= time.monotonic()
        return is_due and node.has_enough_sources(assignment.entry)

    async def _wait_for_repairs(self, positions: list[Position]) -> AsyncIterator[bool]:
        """Yield, for each shard, whether it was restored or has moved."""
        storage, now = self._node.replica.config.storage, time.monotonic()
        # This node does not see a move fail. Within this time, a correct repairer has taken over.
        stall_seconds = storage.lost_after_seconds + (storage.code.parity_shards + 1) * TAKEOVER_SECONDS
        reconnect_deadline, stall_deadline = now + RECONNECT_SECONDS, now + stall_seconds
        damaged_count = self._database.count_damaged()
        for position in positions:
            while assignment := self._database.find_damaged(position):
                now = time.monotonic()
                if now > stall_deadline and (count := self._database.count_damaged()) < damaged_count:
                    damaged_count, stall_deadline = count, now + stall_seconds
                if now > (stall_deadline if self._is_repair_expected(assignment) else reconnect_deadline):
                    break
                await asyncio.sleep(REPAIR_POLL_SECONDS)
            yield assignment is None
            await asyncio.sleep(0)

    async def run_requested_scrub(self) -> None:
        """Wait for a request, then verify every shard and wait for the repairs."""
        await self._scrub_requested.wait()
        assert self._report is not None
        report, position, start_time = ScrubReport(self._report.scrub_id), FIRST_POSITION, time.monotonic()
        # A shard that the archive does not serve counts as damaged, but nothing repairs it.
        damaged, unread_count = list[Position](), 0
        await self._database.verify_contents()
        if self._node.archive and not self._is_foreign_scrub:
            await self._node.archive.wait_for_listing()
        while page := self._database.list_assignments(position, 1):
            assignment, position = page[0], page[0].position
            try:
                is_damaged = not await self._verify_shard(assignment, samples_archive=self._is_foreign_scrub)
            except ArchiveError:
                is_damaged, unread_count = False, unread_count + 1
                await asyncio.sleep(0)
            if is_damaged:
                damaged.append(position)
                # End any backoff: the operator expects an attempt now.
                if current := self._database.find_assignment(position):
                    self._node.replica.refresh_assignment(current)
                    self._node.repair_needed.set()
            shard_count, checked_count = self._database.get_totals().assigned_count, report.checked_count + 1
            self._report = report = ScrubReport(
                report.scrub_id, False, shard_count, checked_count, len(damaged) + unread_count
            )
        duration = time.monotonic() - start_time
        async for is_repaired in self._wait_for_repairs(damaged):
            self._report = report = replace(report, repaired_count=report.repaired_count + is_repaired)
        self._report = replace(report, is_complete=True)
        self._next_foreign_scrub_time = time.monotonic() + duration / MAX_FOREIGN_SCRUB_TIME_FRACTION
        self._scrub_requested.clear()
        self._scrub_ended.set()

    async def answer(self, peer: Identity, request: RunScrub) -> ScrubReport:
        if peer.role not in ("member", "operator", "auditor"):
            raise RefusedError(f"{peer.name} may not request a scrub")
        if request.scrub_id is None:
            # A pass in progress may already be past the damage that the caller cares about.
            if self._scrub_requested.is_set():
                raise UnavailableError("a scrub is in progress", "no_capacity")
            if (
                peer.organization != self._node.organization
                and time.monotonic() < self._next_foreign_scrub_time
            ):
                raise UnavailableError(
                    "the node was scrubbed recently; its owner may scrub it", "no_capacity"
                )
            self._report = ScrubReport(secrets.randbits(48))
            self._is_foreign_scrub = peer.organization != self._node.organization
            self._scrub_ended.clear()
            self._scrub_requested.set()
        elif self._report is None or self._report.scrub_id != request.scrub_id:
            raise RefusedError(f"the node has no scrub with scrub_id={request.scrub_id}", "not_found")
        await wait_at_most(self._scrub_ended.wait(), request.wait_ms / 1000)
        return self._report
