"""A node's archived shards: their reads and deletions, and the faults that requests have met."""

import asyncio
import logging
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Literal, TypeAlias, TypeVar

from fedvault.errors import InvalidInputError
from fedvault.formats.round_ids import format_round_id
from fedvault.runtime.buffers import BufferPool
from fedvault.runtime.files import write_file
from fedvault.services.archive_faults import LOCATION_FILE_NAME, ArchiveFault
from fedvault.services.archive_settings import ArchiveSettings
from fedvault.services.storage.archive.index import ArchiveIndex
from fedvault.services.storage.archive.object_store import (
    ArchiveError,
    MissingObjectError,
    ObjectStore,
    compute_request_timeout,
)
from fedvault.services.storage.assignments import Assignment, AssignmentDatabase
from fedvault.services.storage.shard_files import (
    DamagedShardError,
    ShardFiles,
    ShardKey,
    ShardSource,
    allocate_read_buffer,
)

T = TypeVar("T")
# What has failed. The next success of the same operation, or of the same shard, ends its fault.
Operation: TypeAlias = Literal["read_probe", "write_probe", "listing", "move", "read"] | ShardKey

MAX_CONCURRENT_READS = 16
MAX_OTHER_REQUESTS = 12

logger = logging.getLogger(__name__)


def format_object_name(key: ShardKey) -> str:
    """Return the path that the shard's file has below `shards/`."""
    return f"{format_round_id(key.bucket)}/{key.file_name}"


class MissingShardError(DamagedShardError):
    """The error for an archived shard whose object is missing or truncated."""


class _ObjectSource(ShardSource):
    def __init__(self, store: ObjectStore, consortium_id: bytes, buffers: BufferPool) -> None:
        super().__init__(consortium_id, buffers)
        self._store = store

    def _read_ranges(
        self, key: ShardKey, buffers: BufferPool, *ranges: tuple[int, int], is_in_trash: bool = False
    ) -> tuple[int, list[memoryview]]:
        """Consecutive ranges share a request."""
        size, parts, pending = 0, list[memoryview](), list(ranges)
        while pending:
            group = [pending.pop(0)]
            while pending and pending[0][0] == group[-1][1]:
                group.append(pending.pop(0))
            offset = group[0][0]
            buffer = allocate_read_buffer(buffers, group[-1][1] - offset)
            try:
                size = self._store.read_range(format_object_name(key), offset, buffer) if buffer else size
            except MissingObjectError:
                raise MissingShardError(f"{key.file_name} is missing or truncated in the archive") from None
            parts += (buffer[start - offset : end - offset] for start, end in group)
        return size, parts


class ShardArchive:
    """The archive of one node. Without a `store`, it is detached: its shards are unavailable, but not lost.

    Requests have threads and limits of their own, so a slow bucket delays no disk operation.
    """

    def __init__(
        self, files: ShardFiles, database: AssignmentDatabase, store: ObjectStore | None, location: str
    ) -> None:
        self._files, self._store, self._location = files, store, location
        self.index = ArchiveIndex(database)
        self._read_slots = asyncio.Semaphore(MAX_CONCURRENT_READS)
        self._other_slots = asyncio.Semaphore(MAX_OTHER_REQUESTS)
        self._faults: dict[Operation, ArchiveFault] = {} if store else {"read_probe": ArchiveFault.DETACHED}
        # A slow request is reported for this long.
        self.slow_report_seconds = 0.0
        # The shard of the last failed read, until a probe reads it.
        self.unread_key: ShardKey | None = None
        self.probe_needed, self.listing_needed = asyncio.Event(), asyncio.Event()
        self.is_first_listing_over, self.is_writable = not store, False
        self.after_seconds, self.has_backlog = 0.0, False

    @property
    def is_attached(self) -> bool:
        return self._store is not None

    @property
    def outage(self) -> ArchiveFault | None:
        """The fault for which the last probe could not read at all."""
        return self._faults.get("read_probe")

    @property
    def can_move(self) -> bool:
        return self.is_writable and "move" not in self._faults

    def list_faults(self) -> set[ArchiveFault]:
        is_slow = self._store and time.monotonic() < self._store.slow_time + self.slow_report_seconds
        return {*self._faults.values(), *([ArchiveFault.SLOW] if is_slow else [])}

    def record_fault(self, operation: Operation, error: ArchiveError) -> None:
        if error.fault not in self._faults.values():
            logger.error("the archive %s %s: %s", self._location, error.fault.description, error.detail)
        self._faults[operation] = error.fault

    def clear_fault(self, operation: Operation) -> None:
        if self._faults.pop(operation, None) and not self._faults:
            logger.info("the archive %s works again", self._location)

    @contextmanager
    def track_fault(self, operation: Operation) -> Iterator[None]:
        """The probe alone reports an outage, so that its end clears the fault at once."""
        try:
            yield
        except ArchiveError as error:
            if operation == "read_probe" or not self.outage:
                self.record_fault(operation, error)
            raise
        self.clear_fault(operation)

    def get_gauges(self) -> dict[str, float]:
        totals, counters = self.index.get_totals(), self._store.counters if self._store else {}
        return {
            "archived_shard_count": totals.object_count,
            "archived_bytes": totals.object_bytes,
            **{f"archive_{name}_total": count for name, count in counters.items()},
            **{fault.gauge_name: 1 for fault in self.list_faults()},
        }

    def get_size(self, key: ShardKey) -> int | None:
        """Return the size of the shard's file, or else of its object."""
        size = self._files.get_size(key)
        return self.index.get_object_size(key) if size is None else size

    def is_archived(self, key: ShardKey) -> bool:
        """Return whether a read of `key` needs the bucket."""
        return bool(self.index.get_object_size(key)) and self._files.get_size(key) is None

    def is_unlisted(self, assignment: Assignment) -> bool:
        """Return whether the bucket may have the shard, although the index lacks it."""
        return (
            not self.is_first_listing_over or assignment.entry.ledger_index < self.index.unlisted_record_count
        )

    def record_local_file(self, assignment: Assignment) -> None:
        """Count the file of an archived shard that an operator or a backup has put on the disk again."""
        if not self.index.is_local(assignment.position) and (size := self._files.get_size(assignment.key)):
            self.index.add_local(assignment.position, size)

    def write_location(self) -> None:
        """Record that shards depend on this archive. Without the file, they would only be rebuilt."""
        if not (path := self._files.directory.with_name(LOCATION_FILE_NAME)).exists():
            # A full disk is a reason to move shards.
            with suppress(OSError):
                write_file(path, f"{self._location}\n".encode())

    async def run_request(
        self,
        request: Callable[[ObjectStore], T],
        byte_count: int = 0,
        *,
        is_read: bool = False,
        is_probe: bool = False,
    ) -> T:
        """Run `request` in a thread, with a timeout for `byte_count` bytes. Raise ArchiveError.

        During an outage, only a probe is sent. The thread is a daemon, so it does not delay the exit.
        """
        loop, future = asyncio.get_running_loop(), Future[T]()
        slots = self._read_slots if is_read else self._other_slots

        def run_in_thread(store: ObjectStore) -> None:
            try:
                future.set_result(request(store))
            except Exception as error:
                future.set_exception(error)
            # RuntimeError means that the loop has closed.
            with suppress(RuntimeError):
                loop.call_soon_threadsafe(slots.release)

        await slots.acquire()
        if self._store is None or (self.outage and not is_probe):
            slots.release()
            raise ArchiveError(self.outage or ArchiveFault.DETACHED)
        future.set_running_or_notify_cancel()
        threading.Thread(
            target=run_in_thread, args=[self._store], name="fedvault-archive", daemon=True
        ).start()
        try:
            async with asyncio.timeout(compute_request_timeout(byte_count)):
                return await asyncio.wrap_future(future)
        except TimeoutError:
            raise ArchiveError(ArchiveFault.SLOW, "timeout") from None

    def apply_read(self, read: Callable[[ShardSource], T], store: ObjectStore) -> T:
        return read(_ObjectSource(store, self._files.consortium_id, self._files.buffers))

    async def read_object(self, key: ShardKey, read: Callable[[ShardSource], T], byte_count: int) -> T:
        """Return the result of `read`, which reads about `byte_count` bytes of the shard `key`.

        Raise DamagedShardError if the object is missing or wrong, and otherwise ArchiveError.
        """
        try:
            return await self.run_request(partial(self.apply_read, read), byte_count, is_read=True)
        except MissingShardError:
            self.listing_needed.set()
            raise
        except DamagedShardError as error:
            if self.is_archived(key):
                self.record_fault(key, ArchiveError(ArchiveFault.ALTERING, str(error)))
            raise
        except ArchiveError as error:
            if not self.outage:
                self.record_fault("read", error)
                self.unread_key = key
                self.probe_needed.set()
            raise

    async def delete_object(self, key: ShardKey) -> None:
        """Delete every version of the shard's object, if it may have one. Raise ArchiveError."""
        with self.track_fault(key):
            if self.index.get_object_size(key) is not None:
                await self.run_request(lambda store: store.delete_object(format_object_name(key)))
                self.index.delete_object(key)


def _read_location(path: Path) -> str | None:
    try:
        return path.read_text(errors="replace").strip()
    except FileNotFoundError:
        return None
    except OSError as error:
        raise InvalidInputError(f"cannot read {path}: {error.strerror}") from error


def open_archive(
    settings: ArchiveSettings | None, node_name: str, files: ShardFiles, database: AssignmentDatabase
) -> ShardArchive | None:
    """Return None for a node that neither has nor had an archive. It sends no request.

    A node whose shards are in another archive still starts: the validators would otherwise declare it lost,
    and move all of its shards.
    """
    recorded = _read_location(path := files.directory.with_name(LOCATION_FILE_NAME))
    if recorded is not None and not (settings and settings.location == recorded):
        logger.error("%s names the archive %s, so restart the node with that one", path, recorded)
        return ShardArchive(files, database, None, recorded)
    if settings is None:
        return None
    store = ObjectStore(settings, f"{files.consortium_id.hex()[:16]}/{node_name}")
    archive = ShardArchive(files, database, store, settings.location)
    archive.after_seconds = settings.after_seconds
    return archive
