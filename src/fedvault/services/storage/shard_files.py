"""Shard files: their format, durable writes, verified reads and the trash. The methods are thread-safe.

A file is `shards/BUCKET/ROUND-ROOT-INDEX-GENERATION.shard`, where BUCKET and ROUND start with `TASK@` in a
task other than `default`. It holds a 1024-byte header (magic, version,
metadata length, then the encoded consortium id, blob and shard index), the blob's hash table, and, from the
next multiple of 4096, the chunks. Zero bytes pad every part. The header can end with the fingerprint that the
upload's statement named, and a checksum of it.
"""

import contextlib
import errno
import fcntl
import logging
import mmap
import os
import re
import secrets
import struct
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from blake3 import blake3

from fedvault.errors import InvalidInputError, UnavailableError
from fedvault.formats.blobs import Blob
from fedvault.formats.encoding import Buffer, Digest, Unsigned, decode, encode
from fedvault.formats.round_ids import (
    TASK_NAME_PATTERN,
    RoundId,
    build_round_id,
    format_round_id,
    parse_round_id,
    split_round_id,
)
from fedvault.formats.sizes import round_up
from fedvault.formats.storage_requests import MAX_SHARD_BODY_BYTES
from fedvault.runtime.buffers import MIN_POOLED_BYTES, BufferPool
from fedvault.runtime.files import create_directory, inherit_owner, sync_descriptor, sync_directory
from fedvault.services.storage.ingest.shard_drafts import ShardDraft, ShardImage, TemporaryShard
from fedvault.shards.errors import ShardHashError
from fedvault.shards.file_layout import BLOCK_BYTES, HEADER_BYTES, compute_data_offset, compute_file_size
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import VerifiedShard, VerifiedTable, verify_shard, verify_table

MAGIC = b"FVSHARD\0"
FORMAT_VERSION = 1
ROUNDS_PER_BUCKET = 256

_FINGERPRINT_FIELD = slice(HEADER_BYTES - 64, HEADER_BYTES)
_PREFIX = struct.Struct("<8sII")
_FILE_NAME = re.compile(
    rf"((?:{TASK_NAME_PATTERN}@)?[0-9]{{1,16}})-" r"([0-9a-f]{64})-([0-9]{1,2})-([0-9]{1,16})\.shard"
)
# These errors say nothing about the file.
_PROCESS_ERRNOS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)
# After other errors, such as EACCES, the file may be intact.
_DAMAGE_ERRNOS = (errno.ENOENT, errno.ENOTDIR, errno.EIO, errno.EBADMSG, errno.EUCLEAN)

logger = logging.getLogger(__name__)


class ShardKey(NamedTuple):
    """The identity of a shard file, from which its name follows.

    The generation is part of the name, so deleting an outdated copy cannot delete a later one.
    """

    round_id: RoundId
    shard_root: bytes
    shard_index: int
    generation: int

    @classmethod
    def from_blob(cls, blob: Blob, shard_index: int, generation: int) -> "ShardKey":
        return cls(blob.header.round_id, blob.shard_root, shard_index, generation)

    @classmethod
    def from_file_name(cls, name: str) -> "ShardKey | None":
        match = _FILE_NAME.fullmatch(name)
        return (
            cls(parse_round_id(match[1]), bytes.fromhex(match[2]), int(match[3]), int(match[4]))
            if match
            else None
        )

    @property
    def task(self) -> str:
        return split_round_id(self.round_id)[0]

    @property
    def round_number(self) -> int:
        return split_round_id(self.round_id)[1]

    @property
    def bucket(self) -> RoundId:
        """The file's directory, as its task and the index of its range of rounds."""
        return build_round_id(self.task, self.round_number // ROUNDS_PER_BUCKET)

    @property
    def file_name(self) -> str:
        prefix = f"{format_round_id(self.round_id)}-{self.shard_root.hex()}"
        return f"{prefix}-{self.shard_index}-{self.generation}.shard"


class UnusableShardError(UnavailableError):
    """The error for a shard file that this node cannot read. An assigned shard then needs repair."""


class DamagedShardError(UnusableShardError):
    """The error for a file that is of no use to anyone: it is missing, or differs from its shard root."""


@contextlib.contextmanager
def _report_corruption(key: ShardKey) -> Iterator[None]:
    try:
        yield
    except ShardHashError as error:
        raise DamagedShardError(f"{key.file_name} is corrupt: {error}") from None


@contextlib.contextmanager
def _log_failure(action: str, path: Path) -> Iterator[None]:
    """Suppress an OSError, so that one file or directory does not end a loop over many."""
    try:
        yield
    except FileNotFoundError:
        pass
    except OSError as error:
        logger.warning("cannot %s %s: %s", action, path, error.strerror)


def _list_directory(directory: Path) -> list[Path]:
    with _log_failure("list", directory):
        return list(directory.iterdir())
    return []


def _encode_fingerprint(blob: Blob, fingerprint: bytes | None) -> bytes:
    return fingerprint + blake3(blob.shard_root + fingerprint).digest() if fingerprint else b""


def _decode_fingerprint(blob: Blob, header: memoryview) -> bytes | None:
    """Return None if the field is empty or fails its checksum."""
    field = bytes(header[_FINGERPRINT_FIELD])
    return field[:32] if field == _encode_fingerprint(blob, field[:32]) else None


def _encode_head(
    consortium_id: bytes, blob: Blob, shard_index: int, table: Buffer, fingerprint: bytes | None
) -> bytes:
    metadata = encode((consortium_id, blob, shard_index))
    header = _PREFIX.pack(MAGIC, FORMAT_VERSION, len(metadata)) + metadata
    field = _encode_fingerprint(blob, fingerprint)
    header = header.ljust(HEADER_BYTES - len(field), b"\0") + field
    return (header + table).ljust(compute_data_offset(Geometry(blob.header)), b"\0")


def allocate_read_buffer(buffers: BufferPool, size: int) -> memoryview:
    """A pooled buffer saves a page fault for every block."""
    is_large = size >= MIN_POOLED_BYTES // 4
    return buffers.allocate(max(size, MIN_POOLED_BYTES if is_large else 1))[:size]


class ShardSource(ABC):
    """Verified reads of shard files, which are on the disk or in the archive."""

    def __init__(self, consortium_id: bytes, buffers: BufferPool) -> None:
        self.consortium_id, self.buffers = consortium_id, buffers

    @abstractmethod
    def _read_ranges(
        self, key: ShardKey, buffers: BufferPool, *ranges: tuple[int, int], is_in_trash: bool = False
    ) -> tuple[int, list[memoryview]]:
        """Return the file's size, and its bytes for each (start, end)."""

    def read_metadata(self, key: ShardKey, *, is_in_trash: bool = False) -> tuple[bytes, Blob]:
        """Return the consortium id and the blob that `key.shard_root` commits to; raise DamagedShardError."""
        size, (header,) = self._read_ranges(key, self.buffers, (0, HEADER_BYTES), is_in_trash=is_in_trash)
        metadata = header[_PREFIX.size :][: _PREFIX.unpack_from(header)[2]]
        with contextlib.suppress(InvalidInputError, ShardHashError):
            consortium_id, blob, _ = decode(metadata, tuple[Digest, Blob, Unsigned])
            is_named = ShardKey.from_blob(blob, key.shard_index, key.generation) == key
            if is_named and size == compute_file_size(blob.header):
                table_range = (HEADER_BYTES, HEADER_BYTES + Geometry(blob.header).table_bytes)
                _, (table,) = self._read_ranges(key, self.buffers, table_range, is_in_trash=is_in_trash)
                verify_table(consortium_id, blob, bytes(table))
                return consortium_id, blob
        raise DamagedShardError(f"{key.file_name} has a corrupt header")

    def read_fingerprint(self, blob: Blob, key: ShardKey, *, is_in_trash: bool = False) -> bytes | None:
        """Return the fingerprint that the sender claimed, if the file has it. Raise DamagedShardError."""
        _, (header,) = self._read_ranges(key, self.buffers, (0, HEADER_BYTES), is_in_trash=is_in_trash)
        return _decode_fingerprint(blob, header)

    def read(self, blob: Blob, key: ShardKey, stripes: range) -> VerifiedShard:
        """Return the chunks of `stripes`, verified against `blob`.

        A read that includes the last stripe also checks the padding. Raise DamagedShardError.
        """
        geometry, file_size = Geometry(blob.header), compute_file_size(blob.header)
        data_offset, data_bytes = compute_data_offset(geometry), len(stripes) * geometry.chunk_bytes
        start = data_offset + stripes.start * geometry.chunk_bytes
        end = file_size if stripes.stop == geometry.stripe_count else start + data_bytes
        size, (head, data) = self._read_ranges(key, self.buffers, (0, data_offset), (start, end))
        table = bytes(head[HEADER_BYTES : HEADER_BYTES + geometry.table_bytes])
        fingerprint = _decode_fingerprint(blob, head)
        if (
            size != file_size
            or bytes(head) != _encode_head(self.consortium_id, blob, key.shard_index, table, fingerprint)
            or bytes(data[data_bytes:]).strip(b"\0")
        ):
            raise DamagedShardError(f"{key.file_name} has a wrong size, header or padding")
        with _report_corruption(key):
            verified_table = verify_table(self.consortium_id, blob, table)
            return verify_shard(verified_table, key.shard_index, stripes, data[:data_bytes])

    def read_chunks(
        self, table: VerifiedTable, key: ShardKey, stripes: range, buffers: BufferPool
    ) -> VerifiedShard:
        """Return the chunks of `stripes`, verified against `table`. Raise DamagedShardError."""
        data = self.read_unverified(table.blob, key, stripes, buffers)
        with _report_corruption(key):
            return verify_shard(table, key.shard_index, stripes, data)

    def read_unverified(self, blob: Blob, key: ShardKey, stripes: range, buffers: BufferPool) -> memoryview:
        """Return the chunks of `stripes` for a reader that checks them. Raise DamagedShardError."""
        geometry = Geometry(blob.header)
        start = compute_data_offset(geometry) + stripes.start * geometry.chunk_bytes
        _, (data,) = self._read_ranges(key, buffers, (start, start + len(stripes) * geometry.chunk_bytes))
        return data


class ShardFiles(ShardSource):
    def __init__(self, data_directory: Path, consortium_id: bytes, buffers: BufferPool) -> None:
        super().__init__(consortium_id, buffers)
        self.directory = data_directory / "shards"
        self.trash_directory = data_directory / "trash"
        self._direct_flag = os.O_DIRECT
        self._temporary_suffix = f".{secrets.token_hex(8)}.tmp"
        self._durable_directories: set[Path] = set()
        self._failed_write_bytes = 0
        # By name and modification time: the monotonic time at which `purge_trash` first found the file.
        self._trash_times: dict[tuple[str, int], float] = {}
        for directory in (self.directory, self.trash_directory):
            with _log_failure("write in", directory):
                self._create_directory(directory)

    def _create_directory(self, directory: Path) -> None:
        # A directory that exists may not be durable yet: another thread or a killed process created it.
        if directory not in self._durable_directories or not directory.is_dir():
            create_directory(directory)
            # After a read-only remount, ext4 fails every fsync, which would stop the process.
            if os.statvfs(directory).f_flag & os.ST_RDONLY:
                raise OSError(errno.EROFS, os.strerror(errno.EROFS))
            sync_directory(directory.parent)
            self._durable_directories.add(directory)

    def get_path(self, key: ShardKey) -> Path:
        return self.directory / format_round_id(key.bucket) / key.file_name

    def get_size(self, key: ShardKey) -> int | None:
        try:
            return os.stat(self.get_path(key)).st_size
        except OSError:
            return None

    def _open(self, path: Path, flags: int) -> int:
        try:
            return os.open(path, flags | self._direct_flag, 0o600)
        except OSError as error:
            if error.errno != errno.EINVAL:
                raise
        self._direct_flag = 0
        return os.open(path, flags, 0o600)

    def _transfer(self, descriptor: int, operation: Callable[..., int], *arguments: object) -> int:
        """Some filesystems accept O_DIRECT in `open`, and refuse it, or our alignment, only here."""
        try:
            return operation(descriptor, *arguments)
        except OSError as error:
            if error.errno != errno.EINVAL:
                raise
        self._direct_flag = 0
        fcntl.fcntl(descriptor, fcntl.F_SETFL, fcntl.fcntl(descriptor, fcntl.F_GETFL) & ~os.O_DIRECT)
        return operation(descriptor, *arguments)

    def create_image(
        self, table: VerifiedTable, shard_index: int, fingerprint: bytes | None = None
    ) -> ShardImage:
        """Return an image whose `data` the caller fills. `read_fingerprint` returns `fingerprint`."""
        blob = table.blob
        head = _encode_head(self.consortium_id, blob, shard_index, table.hashes, fingerprint)
        contents = self.buffers.allocate(compute_file_size(blob.header))
        data_end = len(head) + Geometry(blob.header).shard_bytes
        contents[: len(head)] = head
        contents[data_end:] = bytes(len(contents) - data_end)
        return ShardImage(table, shard_index, contents, contents[len(head) : data_end])

    @contextlib.contextmanager
    def _report_write_failure(self, description: str, byte_count: int) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            self._failed_write_bytes = byte_count
            code = "no_capacity" if error.errno in (errno.ENOSPC, errno.EDQUOT) else "unavailable"
            raise UnavailableError(f"cannot write {description}: {error.strerror}", code) from None
        if self._failed_write_bytes <= byte_count:
            self._failed_write_bytes = 0

    def create_temporary(
        self, table: VerifiedTable, shard_index: int, fingerprint: bytes | None = None
    ) -> TemporaryShard:
        """Like `create_image`, in a file that has the shard's whole space. Raise like `write`."""
        blob = table.blob
        head = _encode_head(self.consortium_id, blob, shard_index, table.hashes, fingerprint)
        path = self.get_path(ShardKey.from_blob(blob, shard_index, 0))
        path = path.with_name(secrets.token_hex(8) + self._temporary_suffix)
        file = TemporaryShard(table, shard_index, path, len(head), self.buffers)
        with (
            self._report_write_failure("a shard file", MAX_SHARD_BODY_BYTES),
            contextlib.ExitStack() as stack,
        ):
            stack.callback(file.discard)
            self._create_directory(path.parent)
            path.touch(0o600)
            with file.open_descriptor() as descriptor:
                inherit_owner(descriptor, path)
                os.posix_fallocate(descriptor, 0, compute_file_size(blob.header))
            file.write_range(0, memoryview(head))
            stack.pop_all()
        return file

    def create_draft(self, table: VerifiedTable, shard_index: int) -> ShardDraft:
        is_small = Geometry(table.blob.header).shard_bytes <= MAX_SHARD_BODY_BYTES
        return (self.create_image if is_small else self.create_temporary)(table, shard_index)

    def write_chunks(self, draft: ShardDraft, chunks: VerifiedShard) -> None:
        """Raise like `write`."""
        if isinstance(draft, ShardImage):
            draft.write_chunks(chunks)
            return
        with self._report_write_failure("a shard file", len(chunks.data)):
            draft.write_chunks(chunks)

    def commit_temporary(self, file: TemporaryShard, generation: int) -> None:
        """Like `write`, for a `file` that has every chunk."""
        if file.missing_stripes:
            raise AssertionError(f"{file.path} lacks {len(file.missing_stripes)} chunks")
        path = self.get_path(ShardKey.from_blob(file.blob, file.shard_index, generation))
        with self._report_write_failure(path.name, MAX_SHARD_BODY_BYTES):
            with file.open_descriptor() as descriptor:
                sync_descriptor(descriptor, path)
                # Reads bypass the page cache.
                os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
            os.replace(file.path, path)
            sync_directory(path.parent)

    def sync_file(self, key: ShardKey) -> None:
        """Make an existing file and its directory entry durable. Raise like `write`."""
        path = self.get_path(key)
        with self._report_write_failure(path.name, BLOCK_BYTES), path.open("rb") as file:
            self._create_directory(path.parent)
            sync_descriptor(file.fileno(), path)
            sync_directory(path.parent)

    def write(self, image: ShardImage, generation: int) -> VerifiedShard:
        """Verify `image`, and make its file and directory entry durable. A failure leaves no partial file.

        Raise ShardHashError, UnavailableError (`no_capacity` for a full disk) or DurabilityError.
        """
        shard = image.verify_data()
        path = self.get_path(ShardKey.from_blob(image.blob, image.shard_index, generation))
        self._write_file(path, image.contents, path.name)
        return shard

    @property
    def has_write_failure(self) -> bool:
        """Whether a write has failed, and none of its size has succeeded since."""
        return self._failed_write_bytes > 0

    def check_writes(self, round_number: int) -> None:
        """Write and delete a file as for a shard of that round. Raise like `write`.

        A failure can depend on the size, so the file is as large as the last one that failed.
        """
        path = self.get_path(ShardKey(round_number, b"", 0, 0)).with_name(f"check{self._temporary_suffix}")
        size = max(self._failed_write_bytes, BLOCK_BYTES)
        # A mapping has the alignment that O_DIRECT needs.
        self._write_file(path, memoryview(mmap.mmap(-1, size)), "a shard file")
        path.unlink()

    def _write_file(self, path: Path, contents: memoryview, description: str) -> None:
        temporary = path.with_name(secrets.token_hex(8) + self._temporary_suffix)
        with self._report_write_failure(description, len(contents)):
            try:
                self._create_directory(path.parent)
                descriptor = self._open(temporary, os.O_WRONLY | os.O_CREAT)
                try:
                    inherit_owner(descriptor, temporary)
                    offset = 0
                    while offset < len(contents):
                        offset += self._transfer(descriptor, os.write, contents[offset:])
                    sync_descriptor(descriptor, path)
                finally:
                    os.close(descriptor)
                os.replace(temporary, path)
                sync_directory(path.parent)
            except OSError:
                with contextlib.suppress(OSError):
                    temporary.unlink()
                raise

    def _locate_file(self, key: ShardKey, is_in_trash: bool) -> Path:
        return self.trash_directory / key.file_name if is_in_trash else self.get_path(key)

    def _read_ranges(
        self, key: ShardKey, buffers: BufferPool, *ranges: tuple[int, int], is_in_trash: bool = False
    ) -> tuple[int, list[memoryview]]:
        parts = []
        try:
            descriptor = self._open(self._locate_file(key, is_in_trash), os.O_RDONLY)
            try:
                for start, end in ranges:
                    offset = start - start % BLOCK_BYTES
                    size = max(round_up(end, BLOCK_BYTES) - offset, BLOCK_BYTES)
                    buffer = allocate_read_buffer(buffers, size)
                    read_bytes = 0
                    while offset + read_bytes < end:
                        count = self._transfer(
                            descriptor, os.preadv, [buffer[read_bytes:]], offset + read_bytes
                        )
                        if count == 0 or count % BLOCK_BYTES:
                            raise DamagedShardError(f"{key.file_name} is truncated")
                        read_bytes += count
                    parts.append(buffer[start - offset : end - offset])
                return os.fstat(descriptor).st_size, parts
            finally:
                os.close(descriptor)
        except OSError as error:
            message = f"cannot read {key.file_name}: {error.strerror}"
            if error.errno in _PROCESS_ERRNOS:
                raise UnavailableError(message) from None
            raise (DamagedShardError if error.errno in _DAMAGE_ERRNOS else UnusableShardError)(
                message
            ) from None

    def list_bucket(self, bucket: RoundId) -> dict[ShardKey, int]:
        """Return the size of each shard file in `bucket`, and delete earlier processes' temporary files."""
        sizes = {}
        directory = self.directory / format_round_id(bucket)
        with _log_failure("list", directory), os.scandir(directory) as entries:
            for entry in entries:
                with contextlib.suppress(OSError):
                    if key := ShardKey.from_file_name(entry.name):
                        if key.bucket == bucket:
                            sizes[key] = entry.stat().st_size
                    elif entry.name.endswith(".tmp") and not entry.name.endswith(self._temporary_suffix):
                        os.unlink(entry.path)
        return sizes

    def list_keys(self) -> list[ShardKey]:
        paths = self.directory.glob("*/*.shard")
        return [key for path in paths if (key := ShardKey.from_file_name(path.name))]

    def list_trash_keys(self) -> set[ShardKey]:
        paths = _list_directory(self.trash_directory)
        return {key for path in paths if (key := ShardKey.from_file_name(path.name))}

    def restore_trash(self, keys: Iterable[ShardKey] | None = None) -> set[ShardKey]:
        """Move the trash's files `keys`, by default all, back. Return those that have moved.

        A file stays if another has taken its path or the disk refuses.
        """
        restored = set()
        for key in self.list_trash_keys() if keys is None else keys:
            if not (path := self.get_path(key)).exists():
                with _log_failure("restore", source := self._locate_file(key, True)):
                    self._create_directory(path.parent)
                    os.rename(source, path)
                    restored.add(key)
        for bucket in {self.get_path(key).parent for key in restored}:
            sync_directory(bucket)
        return restored

    def move_to_trash(self, key: ShardKey) -> int:
        """Return the bytes moved. The file's modification time becomes the time of its deletion."""
        path = self.get_path(key)
        try:
            self._create_directory(self.trash_directory)
            size = path.stat().st_size
            # Another user's file can be moved, but keeps its time.
            with contextlib.suppress(PermissionError):
                os.utime(path)
            os.replace(path, self.trash_directory / key.file_name)
        except FileNotFoundError:
            return 0
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                raise
            # A full disk may have no room for the trash's directory entry.
            path.unlink()
            return 0
        return size

    def erase_file(self, key: ShardKey, *, is_in_trash: bool = False) -> None:
        """Delete the file durably, without the trash."""
        with contextlib.suppress(FileNotFoundError):
            (path := self._locate_file(key, is_in_trash)).unlink()
            sync_directory(path.parent)

    def erase_trash(self, shard_roots: frozenset[bytes]) -> None:
        """Delete the trash's files with one of `shard_roots` durably; raise OSError if any remains."""

        def list_copies() -> list[Path]:
            paths = self.trash_directory.iterdir() if self.trash_directory.exists() else ()
            return [
                path
                for path in paths
                if (key := ShardKey.from_file_name(path.name)) and key.shard_root in shard_roots
            ]

        for path in list_copies():
            with _log_failure("erase", path):
                path.unlink()
                sync_directory(self.trash_directory)
        if remaining := list_copies():
            raise OSError(f"{self.trash_directory} still has {len(remaining)} files of erased updates")

    def purge_trash(self, min_age_seconds: float, read_clock: Callable[[], float] = time.monotonic) -> int:
        """Delete the files that a call found `min_age_seconds` ago; return the remaining bytes.

        A file's own time would be wrong after a step of the system's clock.
        """
        now, remaining_bytes, found_times = read_clock(), 0, {}
        for path in _list_directory(self.trash_directory):
            with _log_failure("delete", path):
                status = path.stat()
                remaining_bytes += status.st_size
                identity = path.name, status.st_mtime_ns
                found_times[identity] = self._trash_times.get(identity, now)
                if max(now - found_times[identity], 0) >= min_age_seconds:
                    path.unlink()
                    remaining_bytes -= status.st_size
        self._trash_times = found_times
        return remaining_bytes
