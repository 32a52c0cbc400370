"""The plaintext slices that an aggregator keeps until their round ends."""

import os
import tempfile
from collections.abc import Hashable
from pathlib import Path
from typing import IO

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from fedvault.runtime.host_resources import read_memory_limit
from fedvault.shards.cipher import NONCE_BYTES

MAX_MEMORY_BYTES = 2500 * 10**6
MAX_MEMORY_FRACTION = 0.25


def compute_slice_memory_limit(process_count: int) -> int:
    """Return the bytes for each of the `process_count` aggregator processes on this host."""
    return min(MAX_MEMORY_BYTES, int(MAX_MEMORY_FRACTION * read_memory_limit() / process_count))


class SliceStore:
    """A map to slices. Beyond its memory limit they go, encrypted, to an unnamed file."""

    def __init__(self, directory: Path, max_memory_bytes: int) -> None:
        self._directory, self._free_bytes = directory, max_memory_bytes
        # A range is the slice's offsets in the file.
        self._slices: dict[Hashable, memoryview | range] = {}
        self._cipher, self._file_bytes = AESGCM(AESGCM.generate_key(256)), 0
        self._file: IO[bytes] | None = None

    def _append_to_file(self, data: bytes) -> range:
        """Return the offsets of `data`. The next call overwrites what a failed one has written."""
        if self._file is None:
            self._file = tempfile.TemporaryFile(buffering=0, dir=self._directory)  # noqa: SIM115
        start, written = self._file_bytes, 0
        while written < len(data):
            written += os.pwrite(self._file.fileno(), data[written:], start + written)
        self._file_bytes += written
        return range(start, self._file_bytes)

    def put(self, key: Hashable, data: memoryview) -> None:
        """Keep `data`, unless `key` already has a slice. Raise OSError if the disk fails."""
        if key in self._slices:
            return
        if len(data) <= self._free_bytes:
            self._free_bytes -= len(data)
            self._slices[key] = data
            return
        nonce = os.urandom(NONCE_BYTES)
        try:
            self._slices[key] = self._append_to_file(nonce + self._cipher.encrypt(nonce, data, None))
        except OSError as error:
            raise OSError(
                f"the round's slices exceed the memory limit, and the write to {self._directory} "
                f"failed: {error.strerror}"
            ) from error

    def get(self, key: Hashable) -> memoryview:
        if isinstance(entry := self._slices[key], memoryview):
            return entry
        assert self._file
        stored = memoryview(os.pread(self._file.fileno(), len(entry), entry.start))
        return memoryview(self._cipher.decrypt(stored[:NONCE_BYTES], stored[NONCE_BYTES:], None))

    def close(self) -> None:
        self._slices.clear()
        if self._file:
            self._file.close()
