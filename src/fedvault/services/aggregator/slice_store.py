"""The plaintext slices that an aggregator keeps until their round ends."""

import mmap
import os
import tempfile
from collections import OrderedDict
from collections.abc import Hashable
from pathlib import Path
from typing import IO

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from fedvault.runtime.host_resources import read_memory_limit
from fedvault.shards.cipher import NONCE_BYTES

MAX_MEMORY_BYTES = 2500 * 10**6
MAX_MEMORY_FRACTION = 0.25
# A host with several aggregator processes is a local cluster, whose other servers need most of its memory.
MAX_SHARED_MEMORY_FRACTION = 0.125


class LostSliceError(Exception):
    """The error for a slice that the file does not return intact.

    It is not a FedvaultError, so that no job repeats the read or takes it for a fault of the update.
    """


def compute_slice_memory_limit(process_count: int) -> int:
    """Return the bytes for each of the `process_count` aggregator processes on this host."""
    fraction = MAX_MEMORY_FRACTION if process_count == 1 else MAX_SHARED_MEMORY_FRACTION / process_count
    return min(MAX_MEMORY_BYTES, int(fraction * read_memory_limit()))


class MemoryBudget:
    """The bytes of slices that all workers of an aggregator keep in memory, for the rounds of all tasks.

    Create it before the fork. Each worker writes only the counter at its `worker_index`, so there is no lock,
    and the workers can exceed `max_bytes` by one slice each.
    """

    def __init__(self, max_bytes: int, worker_count: int = 1) -> None:
        self._max_bytes, self.worker_index = max_bytes, 0
        self._counters = memoryview(mmap.mmap(-1, 8 * worker_count)).cast("q")

    def has_room(self, byte_count: int) -> bool:
        return sum(self._counters) + byte_count <= self._max_bytes

    def add_usage(self, byte_count: int) -> None:
        self._counters[self.worker_index] += byte_count


class SliceStore:
    """A map to slices. Beyond `budget` they go, encrypted, to an unnamed file: first the idle ones."""

    def __init__(self, directory: Path, budget: MemoryBudget) -> None:
        self._directory, self._budget = directory, budget
        # A range is the slice's offsets in the file.
        self._slices: dict[Hashable, memoryview | range] = {}
        self._idle: OrderedDict[Hashable, memoryview] = OrderedDict()
        self._cipher, self._file_bytes = AESGCM(AESGCM.generate_key(256)), 0
        self._file: IO[bytes] | None = None
        self._is_closed = False

    def _append_to_file(self, data: bytes) -> range:
        """Return the offsets of `data`. The next call overwrites what a failed one has written."""
        if self._file is None:
            self._file = tempfile.TemporaryFile(buffering=0, dir=self._directory)  # noqa: SIM115
        start, written = self._file_bytes, 0
        while written < len(data):
            written += os.pwrite(self._file.fileno(), data[written:], start + written)
        self._file_bytes += written
        return range(start, self._file_bytes)

    def _spill_slice(self, key: Hashable, data: memoryview) -> None:
        nonce = os.urandom(NONCE_BYTES)
        try:
            self._slices[key] = self._append_to_file(nonce + self._cipher.encrypt(nonce, data, None))
        except OSError as error:
            raise OSError(
                f"the round's slices exceed the memory limit, and the write to {self._directory} "
                f"failed: {error.strerror}"
            ) from error

    def put(self, key: Hashable, data: memoryview) -> None:
        """Keep `data`, unless `key` has a slice or the store is closed. Raise OSError if the disk fails."""
        if key in self._slices or self._is_closed:
            return
        while self._idle and not self._budget.has_room(len(data)):
            self._spill_slice(*next(iter(self._idle.items())))
            self._budget.add_usage(-len(self._idle.popitem(last=False)[1]))
        if self._budget.has_room(len(data)):
            self._budget.add_usage(len(data))
            self._slices[key] = data
        else:
            self._spill_slice(key, data)

    def mark_idle(self, key: Hashable) -> None:
        """Note that the slice will probably not be read again."""
        if isinstance(entry := self._slices[key], memoryview):
            self._idle[key] = entry

    def get(self, key: Hashable) -> memoryview:
        if isinstance(entry := self._slices[key], memoryview):
            return entry
        assert self._file
        try:
            stored = memoryview(os.pread(self._file.fileno(), len(entry), entry.start))
            return memoryview(self._cipher.decrypt(stored[:NONCE_BYTES], stored[NONCE_BYTES:], None))
        except (InvalidTag, OSError, ValueError) as error:
            raise LostSliceError(
                f"a slice in {self._directory} is corrupt or unreadable: {error!r}"
            ) from None

    def close(self) -> None:
        self._is_closed = True
        self._budget.add_usage(
            -sum(len(item) for item in self._slices.values() if isinstance(item, memoryview))
        )
        self._slices.clear()
        self._idle.clear()
        if self._file:
            self._file.close()
