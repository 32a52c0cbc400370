"""Memory that an audit shares with its workers, and that no file system holds."""

import fcntl
import mmap
import os
import secrets
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import lru_cache
from pathlib import Path
from typing import BinaryIO

import numpy as np

from fedvault.adapters.payload import Array, PayloadLayout
from fedvault.runtime.buffers import create_memory_file


@dataclass(frozen=True, slots=True)
class SharedArray:
    """Zeroed memory that other processes open by `path`. `token` differs when a descriptor is reused."""

    path: Path
    token: bytes


@contextmanager
def create_shared_array(byte_count: int) -> Iterator[SharedArray]:
    with open(create_memory_file("fedvault-replay"), "r+b") as file:
        file.truncate(byte_count)
        try:
            yield SharedArray(Path(f"/proc/{os.getpid()}/fd/{file.fileno()}"), secrets.token_bytes(8))
        finally:
            map_array.cache_clear()


@lru_cache(maxsize=2)
def map_array(shared: SharedArray, dtype: str) -> Array:
    with open(shared.path, "r+b") as file:
        return np.frombuffer(mmap.mmap(file.fileno(), 0, mmap.MAP_SHARED | mmap.MAP_POPULATE), dtype)


def map_elements(shared: SharedArray, layout: PayloadLayout) -> Array:
    """Return the elements of the float32 payload in `shared`."""
    return map_array(shared, "<f4")[-layout.element_count :]


@contextmanager
def lock_offset(file: BinaryIO, offset: int) -> Iterator[None]:
    """Exclude the other processes from the range of the shared `file` that `offset` identifies."""
    fcntl.lockf(file, fcntl.LOCK_EX, 1, offset)
    try:
        yield
    finally:
        fcntl.lockf(file, fcntl.LOCK_UN, 1, offset)


def write_array(shared: SharedArray, payload: memoryview) -> None:
    with open(shared.path, "r+b") as file:
        file.write(payload)
