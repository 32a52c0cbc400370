"""The plaintext slices that an aggregator keeps until their round ends."""

import math
import mmap
import os
import tempfile
from collections import OrderedDict
from collections.abc import Hashable
from pathlib import Path
from typing import IO, NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from fedvault.adapters.payload import allocate_buffer
from fedvault.runtime.host_resources import read_memory_limit
from fedvault.shards.cipher import NONCE_BYTES
from fedvault.shards.geometry import AUTHENTICATION_TAG_BYTES

MAX_MEMORY_BYTES = 2500 * 10**6
MAX_MEMORY_FRACTION = 0.25
# A host with several aggregator processes is a local cluster, whose other servers need most of its memory.
MAX_SHARED_MEMORY_FRACTION = 0.125
# A round's limit grows with its trainers, and not with the size of their updates (journal/2363).
MIN_ROUND_MEMORY_BYTES, MEMORY_BYTES_PER_TRAINER = 256 * 10**6, 64 * 10**6


class LostSliceError(Exception):
    """The error for a slice that the file does not return intact.

    It is not a FedvaultError, so that no job repeats the read or takes it for a fault of the update.
    """


def compute_slice_memory_limit(process_count: int) -> int:
    """Return the bytes for each of the `process_count` aggregator processes on this host."""
    fraction = MAX_MEMORY_FRACTION if process_count == 1 else MAX_SHARED_MEMORY_FRACTION / process_count
    return min(MAX_MEMORY_BYTES, int(fraction * read_memory_limit()))


def compute_round_memory_limit(trainer_count: int) -> int:
    return max(MIN_ROUND_MEMORY_BYTES, MEMORY_BYTES_PER_TRAINER * trainer_count)


class MemoryBudget:
    """The bytes of slices that all workers of an aggregator keep in memory, for the rounds of all tasks.

    Create it before the fork. Each worker writes only the counter at its `worker_index`, so there is no lock,
    and the workers can exceed `max_bytes` by one slice each.
    """

    def __init__(self, max_bytes: int, worker_count: int = 1) -> None:
        self._max_bytes, self.worker_index = max_bytes, 0
        self._counters = memoryview(mmap.mmap(-1, 8 * worker_count)).cast("q")

    def has_room(self, byte_count: int, max_bytes: float = math.inf) -> bool:
        return sum(self._counters) + byte_count <= min(self._max_bytes, max_bytes)

    def add_usage(self, byte_count: int) -> None:
        self._counters[self.worker_index] += byte_count


class _SpilledSlice(NamedTuple):
    """A slice's ciphertext in the file. Its nonce stays in memory, so an earlier version is not accepted."""

    offset: int
    length: int
    nonce: bytes


class SliceStore:
    """A map to slices. They go, encrypted, to an unnamed file beyond `budget`: first the idle ones.

    The same holds while all stores of `budget` together have more than `max_bytes` in memory.
    """

    def __init__(self, directory: Path, budget: MemoryBudget, max_bytes: float = math.inf) -> None:
        self._directory, self._budget, self._max_bytes = directory, budget, max_bytes
        self._slices: dict[Hashable, memoryview | _SpilledSlice] = {}
        self._idle: OrderedDict[Hashable, memoryview] = OrderedDict()
        self._cipher, self._file_bytes = AESGCM(AESGCM.generate_key(256)), 0
        self._file: IO[bytes] | None = None
        self._is_closed = False

    def _spill_slice(self, key: Hashable, data: memoryview, offset: int) -> None:
        """At the end of the file, the next call overwrites what a failed one has written."""
        nonce, written = os.urandom(NONCE_BYTES), 0
        stored = allocate_buffer(len(data) + AUTHENTICATION_TAG_BYTES)
        self._cipher.encrypt_into(nonce, data, None, stored)
        try:
            if self._file is None:
                self._file = tempfile.TemporaryFile(buffering=0, dir=self._directory)  # noqa: SIM115
            while written < len(stored):
                written += os.pwrite(self._file.fileno(), stored[written:], offset + written)
        except OSError as error:
            raise OSError(
                f"the round's slices exceed the memory limit, and the write to {self._directory} "
                f"failed: {error.strerror}"
            ) from error
        self._slices[key] = _SpilledSlice(offset, written, nonce)
        self._file_bytes = max(self._file_bytes, offset + written)

    def put(self, key: Hashable, data: memoryview) -> None:
        """Keep `data`, unless `key` has a slice or the store is closed. Raise OSError if the disk fails."""
        if key in self._slices or self._is_closed:
            return
        while self._idle and not self._budget.has_room(len(data), self._max_bytes):
            self._spill_slice(*next(iter(self._idle.items())), self._file_bytes)
            self._budget.add_usage(-len(self._idle.popitem(last=False)[1]))
        if self._budget.has_room(len(data), self._max_bytes):
            self._budget.add_usage(len(data))
            self._slices[key] = data
        else:
            self._spill_slice(key, data, self._file_bytes)

    def write_back(self, key: Hashable, data: memoryview) -> None:
        """Like `put`, also for a result of `get` that the caller has changed in place.

        After an OSError, `get` returns the previous bytes or raises LostSliceError.
        """
        if isinstance(entry := self._slices.get(key), _SpilledSlice):
            self._spill_slice(key, data, entry.offset)
        else:
            self.put(key, data)

    def mark_idle(self, key: Hashable) -> None:
        """Note that the slice will probably not be read again."""
        if isinstance(entry := self._slices[key], memoryview):
            self._idle[key] = entry

    def get(self, key: Hashable) -> memoryview:
        if isinstance(entry := self._slices[key], memoryview):
            return entry
        assert self._file
        data = allocate_buffer(entry.length - AUTHENTICATION_TAG_BYTES)
        try:
            stored = os.pread(self._file.fileno(), entry.length, entry.offset)
            self._cipher.decrypt_into(entry.nonce, stored, None, data)
        except (InvalidTag, OSError, ValueError) as error:
            raise LostSliceError(
                f"a slice in {self._directory} is corrupt or unreadable: {error!r}"
            ) from None
        return data

    def close(self) -> None:
        self._is_closed = True
        self._budget.add_usage(
            -sum(len(item) for item in self._slices.values() if isinstance(item, memoryview))
        )
        self._slices.clear()
        self._idle.clear()
        if self._file:
            self._file.close()
