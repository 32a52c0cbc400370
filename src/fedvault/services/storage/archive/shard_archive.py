"""A node's archived shards: their reads and deletions, and the faults that requests have met."""

import asyncio
import io
import logging
import math
import secrets
import threading
import time
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import Future
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Literal, TypeAlias, TypeVar

from fedvault.errors import InvalidInputError
from fedvault.formats.round_ids import format_round_id
from fedvault.remote.node_probes import OUTAGE_GAUGE
from fedvault.runtime.buffers import BufferPool
from fedvault.runtime.files import write_file
from fedvault.services.archive_faults import LOCATION_FILE_NAME, ArchiveFault
from fedvault.services.archive_settings import ArchiveSettings
from fedvault.services.storage.archive.index import ArchiveIndex
from fedvault.services.storage.archive.object_store import (
    ArchiveError,
    ArchiveTimeoutError,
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
Operation: TypeAlias = Literal["read_probe", "write_probe", "listing", "move", "credentials"] | ShardKey

MAX_CONCURRENT_READS = 16
MAX_OTHER_REQUESTS = 12
PROBE_NAME, PROBE_BYTES = "probe", 4096
# The timeout of a probe's several requests is that of a transfer of this size.
PROBE_TIMEOUT_BYTES = 2**23
LOSS_REPORT_SECONDS = 86_400.0
# A server refuses a request that was signed over 15 minutes ago, and then still needs to receive its body.
MAX_UPLOAD_DELAY_SECONDS = 3600.0
LISTING_POLL_SECONDS = 0.05

logger = logging.getLogger(__name__)


def format_object_name(key: ShardKey) -> str:
    """Return the path that the shard's file has below `shards/`."""
    return f"{format_round_id(key.bucket)}/{key.file_name}"


def _probe_writes(store: ObjectStore) -> None:
    """The first deletion keeps a bucket with object lock from collecting a version for each probe."""
    data, copy = secrets.token_bytes(PROBE_BYTES), memoryview(bytearray(PROBE_BYTES))
    store.delete_object(PROBE_NAME)
    store.put_object(PROBE_NAME, io.BytesIO(data))
    with suppress(MissingObjectError):
        store.read_range(PROBE_NAME, 0, copy)
    store.delete_object(PROBE_NAME)
    if copy != data:
        raise ArchiveError(ArchiveFault.ALTERING, "the probe's object differs from its upload")


class LostObjectError(DamagedShardError):
    """The error for an archived shard whose object is missing, truncated or unreadable."""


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
                raise LostObjectError(f"{key.file_name} is missing or truncated in the archive") from None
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
        self._loss_time = self.index.get_loss_time()
        self._read_slots = asyncio.Semaphore(MAX_CONCURRENT_READS)
        self._other_slots = asyncio.Semaphore(MAX_OTHER_REQUESTS)
        self._faults: dict[Operation, ArchiveFault] = {} if store else {"read_probe": ArchiveFault.DETACHED}
        # A slow request is reported for this long.
        self.slow_report_seconds = 0.0
        # Monotonic times. Those of a listing and of a probe are the start of the last one that has ended.
        self.listing_time = self._write_probe_time = self.late_upload_deadline = -math.inf
        self._probe_lock, self.move_needed = asyncio.Lock(), asyncio.Event()
        self._failed_upload_times: dict[ShardKey, float] = {}
        # The shards whose deletion has started.
        self._deleted_keys: set[ShardKey] = set()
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
        faults, now = set(self._faults.values()), time.monotonic()
        if self._store and now < self._store.slow_time + self.slow_report_seconds:
            faults.add(ArchiveFault.SLOW)
        if time.time() < self._loss_time + LOSS_REPORT_SECONDS:
            faults.add(ArchiveFault.LOSING)
        return faults or (set() if self.is_writable else {ArchiveFault.UNCHECKED})

    def record_failed_upload(self, key: ShardKey) -> None:
        now, times = time.monotonic(), self._failed_upload_times.items()
        recent = {
            item: failure_time
            for item, failure_time in times
            if failure_time > now - MAX_UPLOAD_DELAY_SECONDS
        }
        self._failed_upload_times = recent | {key: now}

    def record_loss(self, reason: str) -> None:
        """The fault outlasts a restart and the shard's restoration, which would hide a recurring loss."""
        if ArchiveFault.LOSING not in self.list_faults():
            logger.error("the archive %s has lost an object: %s", self._location, reason)
        self._loss_time = time.time()
        self.index.put_loss_time(self._loss_time)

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
            if operation in ("read_probe", "credentials") or not self.outage:
                self.record_fault(operation, error)
            raise
        self.clear_fault(operation)

    def get_gauges(self) -> dict[str, float]:
        totals, counters = self.index.get_totals(), self._store.counters if self._store else {}
        return {
            "archived_shard_count": totals.object_count,
            "archived_bytes": totals.object_bytes,
            **{f"archive_{name}_total": count for name, count in counters.items()},
            **({OUTAGE_GAUGE: 1} if self.outage else {}),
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
            # Moves free a full disk, so a failure to write this file must not stop them.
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
            raise ArchiveTimeoutError() from None

    def apply_read(self, read: Callable[[ShardSource], T], store: ObjectStore) -> T:
        return read(_ObjectSource(store, self._files.consortium_id, self._files.buffers))

    async def probe_writes(self, min_start_time: float) -> None:
        """Raise ArchiveError unless a probe since `min_start_time` has stored, read and deleted an object."""
        async with self._probe_lock:
            if self._write_probe_time < min_start_time:
                start_time = time.monotonic()
                try:
                    with self.track_fault("write_probe"):
                        await self.run_request(_probe_writes, PROBE_TIMEOUT_BYTES)
                    self.is_writable = True
                except ArchiveError:
                    self.is_writable = False
                self._write_probe_time = start_time
            if not self.is_writable:
                raise ArchiveError(self.outage or self._faults.get("write_probe", ArchiveFault.FAILING))

    async def _read_twice(self, key: ShardKey, send_read: Callable[[], Awaitable[T]]) -> T:
        """An object is damaged if its read fails before and after a successful probe.

        A server that finds a wrong checksum on its own disk answers with an error, or cuts its reply short.
        """
        try:
            return await send_read()
        except ArchiveTimeoutError:
            raise
        except ArchiveError:
            if self.outage:
                raise
        await self.probe_writes(time.monotonic())
        try:
            return await send_read()
        except ArchiveError as error:
            if self.outage or isinstance(error, ArchiveTimeoutError):
                raise
            raise LostObjectError(f"the archive cannot read {key.file_name}: {error.detail}") from None

    async def read_object(self, key: ShardKey, read: Callable[[ShardSource], T], byte_count: int) -> T:
        """Return the result of `read`, which reads about `byte_count` bytes of the shard `key`.

        Raise DamagedShardError if the object is missing, unreadable or wrong, and otherwise ArchiveError.
        """
        send_read = partial(self.run_request, partial(self.apply_read, read), byte_count, is_read=True)
        try:
            return await self._read_twice(key, send_read)
        except LostObjectError as error:
            # The collector may have deleted it during the read.
            if self.is_archived(key) and key not in self._deleted_keys:
                self.record_loss(str(error))
                self.listing_needed.set()
            raise
        except DamagedShardError as error:
            if self.is_archived(key):
                self.record_fault(key, ArchiveError(ArchiveFault.ALTERING, str(error)))
            raise
        except ArchiveError:
            if not self.outage:
                self.probe_needed.set()
            raise

    async def wait_for_listing(self) -> None:
        """Return once a listing that starts from now on has ended or failed."""
        start_time = time.monotonic()
        self.listing_needed.set()
        while self._store and self.listing_time < start_time:
            await asyncio.sleep(LISTING_POLL_SECONDS)

    async def delete_object(self, key: ShardKey) -> None:
        """Delete every version of the shard's object, if it may have one. Raise ArchiveError."""
        with self.track_fault(key):
            if (size := self.index.get_object_size(key)) is not None:
                self._deleted_keys.add(key)
                await self.run_request(lambda store: store.delete_object(format_object_name(key)))
                self.index.delete_object(key)
                self._deleted_keys.discard(key)
        if size == 0 or key in self._failed_upload_times:
            # An upload that has timed out may still complete, which only a listing finds.
            self.late_upload_deadline = time.monotonic() + MAX_UPLOAD_DELAY_SECONDS
            self.listing_needed.set()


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
