"""The ciphertext of the slices that an aggregator has computed, until the end of the next round."""

import math
import os
import tempfile
import weakref
from dataclasses import dataclass
from pathlib import Path
from typing import TypeAlias

from fedvault.errors import UnavailableError

# The bytes of one round that stay in memory. Each of 40 aggregators computes less of a 1 GB model.
MAX_MEMORY_BYTES = 200 * 10**6


class SpoolFile:
    """An unnamed file that is closed with its last reference. Readers verify its bytes, so it has no sync."""

    def __init__(self, directory: Path) -> None:
        self._file, self._length = tempfile.TemporaryFile(buffering=0, dir=directory), 0  # noqa: SIM115
        weakref.finalize(self, self._file.close)

    def append_bytes(self, data: memoryview) -> range:
        """Return the offsets of `data`. The next call overwrites what a failed one has written."""
        offsets, written = range(self._length, self._length + len(data)), 0
        while written < len(data):
            written += os.pwrite(self._file.fileno(), data[written:], offsets.start + written)
        self._length = offsets.stop
        return offsets

    def read_bytes(self, offsets: range) -> memoryview:
        try:
            return memoryview(os.pread(self._file.fileno(), len(offsets), offsets.start))
        except OSError as error:
            raise UnavailableError(f"cannot read a computed slice from the disk: {error.strerror}") from error


@dataclass(frozen=True, slots=True)
class _FileRange:
    file: SpoolFile
    offsets: range

    def __len__(self) -> int:
        return len(self.offsets)

    def __getitem__(self, key: slice) -> memoryview:
        return self.file.read_bytes(self.offsets[key])


# A slice of either is a memoryview.
SpooledBytes: TypeAlias = memoryview | _FileRange


class ModelSpool:
    """The bytes of one round. Those beyond `max_bytes` or MAX_MEMORY_BYTES go to a file in `directory`."""

    def __init__(self, directory: Path, max_bytes: float = math.inf) -> None:
        self._directory, self._max_bytes, self._byte_count = directory, max_bytes, 0
        self._file: SpoolFile | None = None

    def store_bytes(self, data: SpooledBytes) -> SpooledBytes:
        """Return the replacement of `data`. Raise OSError if the disk fails."""
        self._byte_count += len(data)
        if self._byte_count <= min(self._max_bytes, MAX_MEMORY_BYTES):
            return data
        self._file = self._file or SpoolFile(self._directory)
        return _FileRange(self._file, self._file.append_bytes(data[:]))

    def close(self) -> None:
        """The file remains for as long as a result of `store_bytes` references it."""
        self._file = None
