"""Byte arrays that are in memory while they are small, and otherwise in a file."""

import mmap
import os
import tempfile
import weakref
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from fedvault.errors import InvalidInputError
from fedvault.formats.encoding import Buffer
from fedvault.runtime.buffers import BufferPool

# A submission has four spools: the update, its parent, its pair masks and its shards.
MAX_MEMORY_BYTES = 2**27


class Spool:
    """`length` bytes. Threads may read and write disjoint ranges at once."""

    length: int

    def __len__(self) -> int:
        return self.length

    def __getitem__(self, offsets: slice) -> memoryview:
        return self.read_range(*offsets.indices(self.length)[:2])

    def write_bytes(self, start: int, data: memoryview) -> None:
        with self.write_range(start, start + len(data)) as output:
            output[:] = data

    def read_range(self, start: int, end: int) -> memoryview:
        """Return the bytes from `start` to `end`, which the caller must not change."""
        raise NotImplementedError

    @contextmanager
    def write_range(self, start: int, end: int) -> Iterator[memoryview]:
        """Yield a buffer with arbitrary contents, which become those of the range when the block ends."""
        raise NotImplementedError


class MemorySpool(Spool):
    def __init__(self, buffer: memoryview) -> None:
        self.buffer, self.length = buffer, len(buffer)

    def read_range(self, start: int, end: int) -> memoryview:
        return self.buffer[start:end]

    @contextmanager
    def write_range(self, start: int, end: int) -> Iterator[memoryview]:
        yield self.buffer[start:end]


class FileSpool(Spool):
    """The bytes from `offset` on of a duplicate of `descriptor`. Errors name `path`.

    The file is not mapped, because mapped pages count as the process's memory. It is closed with the last
    reference, so a thread that outlasts a cancelled call never uses another file's descriptor.
    """

    def __init__(self, descriptor: int, path: Path, length: int, offset: int = 0) -> None:
        self.descriptor, self.path, self.length, self._offset = os.dup(descriptor), path, length, offset
        weakref.finalize(self, os.close, self.descriptor)

    def read_range(self, start: int, end: int) -> memoryview:
        count = max(min(end, self.length) - start, 0)
        try:
            data = os.pread(self.descriptor, count, self._offset + start)
        except OSError as error:
            raise InvalidInputError(f"cannot read {self.path}: {error}") from error
        if len(data) != count:
            raise InvalidInputError(f"cannot read {self.path}: it has become shorter")
        return memoryview(data)

    @contextmanager
    def write_range(self, start: int, end: int) -> Iterator[memoryview]:
        yield (data := memoryview(bytearray(end - start)))
        self.write_bytes(start, data)

    def write_bytes(self, start: int, data: memoryview) -> None:
        end = start + len(data)
        try:
            while data:
                data = data[os.pwrite(self.descriptor, data, self._offset + end - len(data)) :]
        except OSError as error:
            raise InvalidInputError(f"cannot write to {self.path}: {error}") from error


class _MappedFile(mmap.mmap):
    spool: FileSpool


def map_spool(spool: Spool) -> memoryview:
    """Return a writable view. That of a file is private, and only the pages that are used take memory."""
    if isinstance(spool, MemorySpool):
        return spool.buffer
    assert isinstance(spool, FileSpool)
    mapping = _MappedFile(spool.descriptor, spool.length, flags=mmap.MAP_PRIVATE)
    mapping.spool = spool
    return memoryview(mapping)


def open_spool(payload: Buffer) -> Spool:
    """Return `payload`, or if it is a whole result of `map_spool`, its file without the view's changes."""
    view = memoryview(payload)
    if isinstance(view.obj, _MappedFile) and view.nbytes == len(view.obj):
        return view.obj.spool
    return MemorySpool(view)


def create_spool(length: int, buffers: BufferPool, directory: Path) -> Spool:
    """Return a spool with arbitrary contents. A large one is a file without a name, which no crash leaves."""
    if length <= MAX_MEMORY_BYTES:
        return MemorySpool(buffers.allocate(length))
    try:
        with tempfile.TemporaryFile(dir=directory) as file:
            return FileSpool(file.fileno(), directory, length)
    except OSError as error:
        raise InvalidInputError(f"cannot create a temporary file in {directory}: {error}") from error
