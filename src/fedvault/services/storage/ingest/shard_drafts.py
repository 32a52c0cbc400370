"""Shard files that are not complete yet: in memory if they are small, and otherwise in a temporary file."""

import contextlib
import os
import weakref
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import TypeAlias

from fedvault.formats.blobs import Blob
from fedvault.runtime.buffers import BufferPool
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import VerifiedShard, VerifiedTable, verify_shard


@dataclass(frozen=True, slots=True)
class ShardImage:
    """A shard file's bytes in an aligned buffer. `data` is the part that holds the chunks, unverified.

    An image whose `data` starts at a later `first_stripe`, or ends early, cannot be stored.
    """

    table: VerifiedTable
    shard_index: int
    contents: memoryview
    data: memoryview
    first_stripe: int = 0

    @property
    def blob(self) -> Blob:
        return self.table.blob

    def verify_data(self) -> VerifiedShard:
        return verify_shard(self.table, self.shard_index, Geometry(self.blob.header).stripes, self.data)

    def write_chunks(self, chunks: VerifiedShard) -> None:
        start = (chunks.stripes.start - self.first_stripe) * Geometry(self.blob.header).chunk_bytes
        self.data[start : start + len(chunks.data)] = chunks.data

    def read_range(self, start: int, end: int) -> memoryview:
        return self.data[start:end]

    def discard(self) -> None:
        """The buffer is released with its last view."""


def _delete_file(path: Path) -> None:
    with contextlib.suppress(OSError):
        path.unlink()


class TemporaryShard:
    """A temporary file in the format of a shard file, which takes verified chunks in any order.

    Only this process uses it, so it needs no sync until it is complete. The methods block, and raise OSError.
    """

    def __init__(
        self, table: VerifiedTable, shard_index: int, path: Path, data_offset: int, buffers: BufferPool
    ) -> None:
        self.table, self.blob, self.shard_index, self.path = table, table.blob, shard_index, path
        self._data_offset, self._buffers, self._geometry = data_offset, buffers, Geometry(table.blob.header)
        self.missing_stripes = set(self._geometry.stripes)
        self.discard = weakref.finalize(self, _delete_file, path)

    @contextlib.contextmanager
    def open_descriptor(self) -> Iterator[int]:
        """An idle upload holds no descriptor, so members cannot use them up."""
        descriptor = os.open(self.path, os.O_RDWR)
        try:
            yield descriptor
        finally:
            os.close(descriptor)

    def write_range(self, offset: int, data: memoryview) -> None:
        with self.open_descriptor() as descriptor:
            count = 0
            while count < len(data):
                count += os.pwrite(descriptor, data[count:], offset + count)
            # This starts the write to the disk, so that the final sync has little left to do.
            os.posix_fadvise(descriptor, offset, count, os.POSIX_FADV_DONTNEED)

    def write_chunks(self, chunks: VerifiedShard) -> None:
        if (chunks.table.blob, chunks.index) != (self.blob, self.shard_index):
            raise AssertionError(f"the chunks of shard {chunks.index} do not belong to {self.path}")
        self.write_range(self._data_offset + chunks.stripes.start * self._geometry.chunk_bytes, chunks.data)
        self.missing_stripes.difference_update(chunks.stripes)

    def read_range(self, start: int, end: int) -> memoryview:
        """Return those bytes of the chunks, for a receiver that verifies them."""
        buffer = self._buffers.allocate(end - start)
        with self.open_descriptor() as descriptor:
            return buffer[: os.preadv(descriptor, [buffer], self._data_offset + start)]


ShardDraft: TypeAlias = ShardImage | TemporaryShard
