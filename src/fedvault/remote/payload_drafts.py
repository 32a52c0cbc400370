"""The payload that a download fills. Its verified slices outlast a failed attempt and a killed process."""

import asyncio
import fcntl
import math
import os
import secrets
import tempfile
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from fedvault.errors import FedvaultError, IntegrityError
from fedvault.formats.blobs import get_parts
from fedvault.formats.encoding import Buffer
from fedvault.runtime import spools
from fedvault.runtime.buffers import BufferPool, map_pages
from fedvault.runtime.files import create_directory, inherit_owner
from fedvault.runtime.tasks import wait_uninterrupted
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.errors import describe_blob
from fedvault.shards.hashes import VerifiedTable

# A payload in memory is also written to the file once its download has lasted this long.
SPILL_SECONDS = 3.0


class _DownloadFile:
    """A locked file whose name starts with `prefix`."""

    def __init__(self, descriptor: int, path: Path, length: int) -> None:
        self.path, self.spool = path, spools.FileSpool(descriptor, path, length)

    @classmethod
    def adopt_abandoned(cls, prefix: Path, length: int) -> "_DownloadFile | None":
        """Return one of the files that no download has locked, and delete the others."""
        adopted = None
        with suppress(OSError):
            for path in [path for path in prefix.parent.iterdir() if path.stem == prefix.name]:
                with suppress(OSError), open(os.open(path, os.O_RDWR | os.O_NOFOLLOW), "rb", 0) as file:
                    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    # Its download may have renamed it since it was opened.
                    if not os.path.samestat(status := os.fstat(file.fileno()), path.stat()):
                        continue
                    if adopted or status.st_size != length:
                        path.unlink()
                    else:
                        adopted = cls(file.fileno(), path, length)
        return adopted

    @classmethod
    def create(cls, prefix: Path, length: int) -> "_DownloadFile":
        create_directory(prefix.parent, 0o700)
        path = prefix.with_name(f"{prefix.name}.{secrets.token_hex(8)}")
        with open(os.open(path, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600), "rb", 0) as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            inherit_owner(file.fileno(), path)
            os.ftruncate(file.fileno(), length)
            return cls(file.fileno(), path, length)


class PayloadDraft:
    """A payload of `length` bytes, and the `verified_slices` that it has.

    With a `prefix`, the slices are also in a file, which the next draft with that prefix adopts. It hashes
    every slice again, so the file needs no index and no sync. A large payload is then only in that file.

    If the draft `is_transient`, only a large payload has a file, which has no name and ends with the process.
    """

    def __init__(
        self, length: int, buffers: BufferPool, prefix: Path | None = None, *, is_transient: bool = False
    ) -> None:
        self._length, self._buffers, self._prefix = length, buffers, None if is_transient else prefix
        self.is_resumable, self._directory = prefix is not None, prefix and prefix.parent
        self.is_large = self.is_resumable and length > spools.MAX_MEMORY_BYTES
        self.verified_slices: set[int] = set()
        self._file = _DownloadFile.adopt_abandoned(self._prefix, length) if self._prefix else None
        self.has_adopted_file = self._file is not None
        self._table: VerifiedTable | None = None
        self._storage: spools.Spool | None = None
        # After `allocate_buffers`: a second buffer with every verified slice, for the home's cache.
        self.copy: memoryview | None = None
        # By slice: the offsets and the buffers that `get_outputs` has returned.
        self._outputs: dict[int, tuple[Sequence[range], list[memoryview]]] = {}
        # Of a payload in memory: the parts that the file lacks, and the one thread that uses the file.
        self._unspilled: list[tuple[range, memoryview]] = []
        self._writer: ThreadPoolExecutor | None = None
        self._spill_time = math.inf

    @classmethod
    def from_buffer(cls, buffer: memoryview) -> "PayloadDraft":
        draft = cls(len(buffer), BufferPool(0))
        draft._storage = spools.MemorySpool(buffer)
        return draft

    def allocate_buffers(self) -> None:
        """Call in a thread, before the download. The first touch of a page costs as much as filling it."""
        if not (self.is_large or self.has_adopted_file or self._storage is not None):
            payload, self.copy = (self._buffers.allocate(self._length) for _ in range(2))
            for buffer in (payload, self.copy):
                map_pages(buffer)
            self._storage = spools.MemorySpool(payload)

    def _open_large_storage(self, directory: Path) -> spools.Spool:
        with suppress(OSError, FedvaultError):
            if self._prefix:
                self._file = self._file or _DownloadFile.create(self._prefix, self._length)
                return self._file.spool
            create_directory(directory, 0o700)
            return spools.create_spool(self._length, self._buffers, directory)
        # A home that only reads may be read-only, so the system's temporary directory is the fallback.
        return spools.create_spool(self._length, self._buffers, Path(tempfile.gettempdir()))

    def _open_storage(self) -> spools.Spool:
        if self._storage is None and self.is_large and self._directory:
            self._storage = self._open_large_storage(self._directory)
        elif self._storage is None:
            self._storage = spools.MemorySpool(self._buffers.allocate(self._length))
        return self._storage

    def _adopt_slices(
        self, cipher: BlobCipher, table: VerifiedTable, file: _DownloadFile, storage: spools.Spool
    ) -> set[int]:
        indexes = set()
        for index in cipher.geometry.stripes:
            with suppress(FedvaultError):
                offsets = cipher.geometry.locate_plaintext(index)
                parts = [file.spool.read_range(item.start, item.stop) for item in offsets]
                cipher.verify_slice(table.hashes, index, parts)
                if storage is not file.spool:
                    _write_parts(storage, list(zip(offsets, parts, strict=True)))
                indexes.add(index)
        return indexes

    async def select_blob(self, cipher: BlobCipher, table: VerifiedTable) -> None:
        """Call before the first `keep_slice` of each attempt. The slices of any other blob are forgotten."""
        if (length := table.blob.header.length) != self._length:
            raise IntegrityError(
                f"{describe_blob(table.blob.header)} has {length} bytes, expected {self._length}"
            )
        self._spill_time = min(self._spill_time, time.monotonic() + SPILL_SECONDS)
        if self._table is None or self._table.blob != table.blob:
            self.verified_slices.clear()
            self._table, self._unspilled = None, []
            # A version 1 blob has no hashes of its slices.
            if self._file and self.has_adopted_file and not isinstance(cipher.header.size, int):
                arguments = cipher, table, self._file, self._open_storage()
                await wait_uninterrupted(
                    read := asyncio.ensure_future(asyncio.to_thread(self._adopt_slices, *arguments))
                )
                self.verified_slices.update(read.result())
            self._table = table

    def get_outputs(self, index: int, offsets: Sequence[range]) -> list[memoryview]:
        """Return the buffers for the parts of a missing slice. The caller fills and verifies them."""
        if isinstance(storage := self._open_storage(), spools.MemorySpool):
            parts = get_parts(storage.buffer, offsets)
        else:
            parts = [self._buffers.allocate(len(item)) for item in offsets]
        self._outputs[index] = offsets, parts
        return parts

    def keep_slice(self, index: int) -> None:
        """Raise InvalidInputError if the file of a large payload cannot be written."""
        parts = list(zip(*self._outputs.pop(index), strict=True))
        if self.copy is not None:
            _write_parts(spools.MemorySpool(self.copy), parts)
        if self.is_large:
            _write_parts(self._open_storage(), parts)
        elif self._prefix:
            self._unspilled += parts
            if time.monotonic() >= self._spill_time:
                self._run_in_writer(self._spill_parts, self._prefix, self._unspilled)
                self._unspilled = []
        self.verified_slices.add(index)

    def _run_in_writer(self, function: Callable[..., object], *arguments: object) -> None:
        """Nothing waits for the result, so a full or stalled disk delays no download into memory."""
        self._writer = self._writer or ThreadPoolExecutor(1)
        self._writer.submit(function, *arguments)

    def _spill_parts(self, prefix: Path, parts: list[tuple[range, memoryview]]) -> None:
        self._file = self._file or _DownloadFile.create(prefix, self._length)
        _write_parts(self._file.spool, parts)

    def get_payload(self) -> memoryview:
        """Return the complete payload. A change of the result changes no file."""
        return spools.map_spool(self._open_storage())

    def move_file(self, path: Path) -> bool:
        """Rename the file of a complete large payload, and return whether there is one; raise OSError."""
        if not (self.is_large and self._file):
            return False
        self._file.path.rename(path)
        self._file = None
        return True

    def close(self, *, keeps_file: bool, waits: bool = False) -> None:
        """With `keeps_file`, the next draft continues the download. Unless this `waits`, a thread ends it."""

        def release_file() -> None:
            file, self._file = self._file, None
            with suppress(OSError):
                if file and keeps_file:
                    fcntl.flock(file.spool.descriptor, fcntl.LOCK_UN)
                elif file:
                    file.path.unlink()

        if keeps_file and self._prefix and self._unspilled:
            self._run_in_writer(self._spill_parts, self._prefix, self._unspilled)
        self._storage, self._unspilled = None, []
        if self._writer:
            self._writer.submit(release_file)
            self._writer.shutdown(wait=waits)
        else:
            release_file()


def _write_parts(spool: spools.Spool, parts: Sequence[tuple[range, Buffer]]) -> None:
    for offsets, part in parts:
        spool.write_bytes(offsets.start, memoryview(part))
