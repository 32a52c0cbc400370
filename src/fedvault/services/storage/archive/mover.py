"""Moves shards of ended rounds from the disk to the archive, the oldest round first.

The steps of a move are: record that an object may exist, upload it, read it back, record its size, delete the
file. A crash before the last step leaves the file, and the next process repeats every step. A record that a
power loss reverts is found again by the listing.
"""

import asyncio
import logging
import secrets
import time
from collections import Counter, deque
from contextlib import suppress
from functools import partial
from operator import methodcaller

from fedvault.errors import FedvaultError
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.round_ids import build_round_id
from fedvault.runtime.tasks import gather_all, wait_at_most
from fedvault.services.archive_faults import ArchiveFault
from fedvault.services.storage.archive.checks import compute_check_interval
from fedvault.services.storage.archive.object_store import MAX_OBJECT_BYTES, ArchiveError, ObjectStore
from fedvault.services.storage.archive.shard_archive import ShardArchive, format_object_name
from fedvault.services.storage.assignments import Assignment
from fedvault.services.storage.cache import is_in_use
from fedvault.services.storage.ingest.shard_drafts import ShardDraft
from fedvault.services.storage.node import READ_WINDOW_BYTES, NodeContext
from fedvault.services.storage.repair.rebuilder import discard_drafts, write_chunks
from fedvault.services.storage.shard_files import DamagedShardError, ShardKey, UnusableShardError
from fedvault.shards.file_layout import compute_file_size
from fedvault.shards.geometry import Geometry

CONCURRENT_MOVES = 4
PAGE_SIZE = 64
# Above this part of the room for updates, a shard moves whatever its age. The rest lasts through an outage.
EARLY_MOVE_USAGE = 0.5
MIN_PAUSE_SECONDS, MAX_PAUSE_SECONDS = 1.0, 60.0
# The pause after a failed move is this part of the time for which every move has failed.
BACKOFF_FRACTION = 0.1
MAX_BACKOFF_SECONDS = 600.0

logger = logging.getLogger(__name__)


class Mover:
    """`lock` excludes the listing, which would not see a concurrent move."""

    def __init__(self, node: NodeContext, archive: ShardArchive, lock: asyncio.Lock) -> None:
        self._node, self._archive, self._index, self._lock = node, archive, archive.index, lock
        # When a move of the current page has failed, and the first of the consecutive failed pages.
        self._failure_time: float | None = None
        self._failing_since: float | None = None
        node.follower.listeners.append(lambda blocks: archive.move_needed.set())

    def _is_disk_filling(self) -> bool:
        return self._node.quota.compute_usage_fraction() > EARLY_MOVE_USAGE

    def _read_write_times(self, keys: list[ShardKey]) -> dict[ShardKey, float]:
        times = {}
        for key in keys:
            with suppress(OSError):
                times[key] = self._node.files.get_path(key).stat().st_mtime
        return times

    async def _list_candidates(self, task: str) -> list[tuple[Assignment, bool]]:
        """Return the task's first local shards of ended rounds, each with whether it is due.

        A repaired shard has a new file, so a round is as old as the oldest shard of it or of a later round.
        """
        replica, end_round = self._node.replica, self._node.replica.get_round_number(task)
        page = self._index.list_local(task, end_round, MAX_OBJECT_BYTES, PAGE_SIZE)
        if not (page := [item for item in page if not is_in_use(item.entry.blob, replica.state)]):
            return []
        times = await asyncio.to_thread(self._read_write_times, [item.key for item in page])
        cutoff = time.time() - self._archive.after_seconds
        old_rounds = (key.round_number for key, write_time in times.items() if write_time <= cutoff)
        last_round = max([self._index.find_last_round(task, end_round), *old_rounds])
        return [(item, item.key.round_number <= last_round or item.key not in times) for item in page]

    def _upload_file(self, key: ShardKey, store: ObjectStore) -> None:
        with self._node.files.get_path(key).open("rb") as file:
            store.put_object(format_object_name(key), file)

    async def _verify_object(self, assignment: Assignment) -> None:
        """Raise ArchiveError unless every byte of the object is right. A wrong object is deleted."""
        archive, blob, key = self._archive, assignment.entry.blob, assignment.key
        geometry = Geometry(blob.header)
        try:
            for stripes in geometry.split_shard(geometry.stripes, READ_WINDOW_BYTES):
                read = partial(archive.apply_read, methodcaller("read", blob, key, stripes))
                await archive.run_request(read, geometry.table_bytes + len(stripes) * geometry.chunk_bytes)
        except DamagedShardError as error:
            with suppress(ArchiveError):
                await archive.run_request(lambda store: store.delete_object(format_object_name(key)))
            raise ArchiveError(ArchiveFault.ALTERING, str(error)) from None

    def _record_archived(self, assignment: Assignment) -> None:
        if self._node.replica.is_assigned(assignment.position, assignment.key):
            self._index.delete_local(assignment.position)

    async def _move_file(self, assignment: Assignment) -> None:
        node, archive, key = self._node, self._archive, assignment.key
        size = compute_file_size(assignment.entry.blob.header)
        # A corrupt file must neither replace an intact object nor count as the bucket's fault.
        await node.verify_file(assignment.entry.blob, key)
        await node.run_write(archive.write_location)
        self._index.put_object(key, 0)
        with archive.track_fault("move"):
            await archive.run_request(partial(self._upload_file, key), size)
            await self._verify_object(assignment)
        self._index.put_object(key, size)
        await node.run_write(partial(node.files.erase_file, key))
        self._record_archived(assignment)
        archive.clear_fault(key)
        node.counters["archive_moves"] += 1
        logger.debug("archived %s", key.file_name)

    async def _move_shard(self, assignment: Assignment) -> None:
        node, key, size = self._node, assignment.key, compute_file_size(assignment.entry.blob.header)
        if self._archive.is_archived(key):
            return self._record_archived(assignment)
        if not self._is_disk_filling():
            await node.pacer.wait_for_budget("archive", size)
        if is_in_use(assignment.entry.blob, node.replica.state) or not node.replica.is_assigned(
            assignment.position, key
        ):
            return None
        # The collector could otherwise delete the object before its upload ends.
        node.incoming[key] += 1
        try:
            with suppress(UnusableShardError):
                await self._move_file(assignment)
        finally:
            node.incoming -= Counter([key])

    async def _move_candidates(self, candidates: deque[tuple[Assignment, bool]]) -> bool:
        """Return whether any shard was due. After a failure, the other callers end their current moves."""
        has_moved = False
        while candidates:
            assignment, is_due = candidates.popleft()
            if is_due or self._is_disk_filling():
                self._archive.has_backlog = has_moved = True
                try:
                    await self._move_shard(assignment)
                except (FedvaultError, OSError) as error:
                    logger.warning("cannot archive %s yet: %s", assignment.key.file_name, error)
                    self._failure_time = time.monotonic()
                    self._archive.record_failed_upload(assignment.key)
                    candidates.clear()
        return has_moved

    async def _move_page(self) -> bool:
        """Return whether any shard was due."""
        pages = [await self._list_candidates(task) for task in self._node.replica.list_task_names()]
        is_filling = self._is_disk_filling()
        candidates = [item for page in pages for item in page if item[1] or is_filling]
        if self._failing_since is not None and candidates:
            # One object that the bucket always refuses must not block the others.
            candidates = [secrets.choice(candidates)]
        queue = deque(candidates)
        return any(await gather_all(self._move_candidates(queue) for _ in range(CONCURRENT_MOVES)))

    async def _download_shard(self, assignment: Assignment) -> None:
        node, blob, key, drafts = self._node, assignment.entry.blob, assignment.key, list[ShardDraft]()
        await node.quota.check_capacity(compute_file_size(blob.header), "model")
        try:
            async for shard in node.read_windows(blob, key, Geometry(blob.header).stripes):
                if not drafts:
                    drafts.append(
                        await asyncio.to_thread(node.files.create_draft, shard.table, key.shard_index)
                    )
                await write_chunks(node, drafts[0], shard.stripes, shard.data)
            await node.write_shard(drafts[0], key.generation)
        finally:
            await discard_drafts(drafts)
        if node.replica.is_assigned(assignment.position, key):
            self._archive.record_local_file(assignment)

    async def _download_parents(self) -> None:
        """After a rollback, a round can start from an archived model. It must not depend on the bucket."""
        node = self._node
        for task, current in node.replica.state.current_rounds.items():
            position = current.parent and (build_round_id(task, current.parent.round_number), MODEL_MEMBER)
            assignment = node.database.find_assignment(position) if position else None
            if assignment and not assignment.is_damaged and node.is_archived(assignment.key):
                try:
                    await self._download_shard(assignment)
                except FedvaultError as error:
                    logger.warning("cannot download %s yet: %s", assignment.key.file_name, error)

    async def move_shards(self) -> None:
        """Move a page of the shards that are due, or pause."""
        archive, interval = self._archive, compute_check_interval(self._node.replica.config)
        archive.move_needed.clear()
        self._failure_time = None
        if not archive.outage:
            await self._download_parents()
        if not archive.is_writable:
            archive.has_backlog, self._failing_since = False, None
            archive.clear_fault("move")
            return await asyncio.sleep(min(interval, MIN_PAUSE_SECONDS))
        async with self._lock:
            archive.has_backlog = await self._move_page() and self._failure_time is None
        if self._failure_time is not None:
            self._failing_since = self._failing_since or self._failure_time
            archive.probe_needed.set()
            backoff = BACKOFF_FRACTION * (self._failure_time - self._failing_since)
            return await asyncio.sleep(min(max(backoff, MIN_PAUSE_SECONDS), MAX_BACKOFF_SECONDS))
        self._failing_since = None
        if not archive.has_backlog:
            archive.clear_fault("move")
            pause = min(max(archive.after_seconds / 10, MIN_PAUSE_SECONDS), MAX_PAUSE_SECONDS)
            await wait_at_most(archive.move_needed.wait(), pause)
