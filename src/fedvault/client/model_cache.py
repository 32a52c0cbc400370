"""A member's copy of the model that a task's current round starts from (journal/2110).

A file's name has the task and the fingerprint, and every read verifies the bytes. So no write needs an
fsync or a lock: a torn, damaged or missing file only causes a download.
"""

import asyncio
import logging
import os
from collections.abc import Collection
from contextlib import suppress
from itertools import chain
from pathlib import Path

from fedvault.errors import FedvaultError
from fedvault.formats.blobs import PayloadShape, get_parts
from fedvault.formats.statements import StoredModel
from fedvault.home.directory import Home
from fedvault.ledger.heads import Head
from fedvault.runtime.buffers import BufferPool
from fedvault.runtime.files import create_directory, write_cache_file
from fedvault.runtime.tasks import gather_all
from fedvault.shards.fingerprints import combine_slice_hashes, hash_slice

# Each thread reads and hashes about 2 GB in a second.
MAX_READ_THREADS, MIN_BYTES_PER_THREAD = 4, 2**22

logger = logging.getLogger(__name__)


class ModelCache:
    """The copy of `task`, whose models have `shape`. An auditor's home keeps none."""

    def __init__(self, home: Home, task: str, shape: PayloadShape, buffers: BufferPool) -> None:
        self._directory, self._member = home.directory / "cache" / "models", home.name
        self._task, self._shape, self._buffers = task, shape, buffers
        self._write: asyncio.Future[bool] | None = None
        # The fingerprint and the payload of the latest model, until its file is written.
        self._unwritten: tuple[bytes, memoryview] | None = None

    def _get_path(self, fingerprint: bytes) -> Path:
        return self._directory / f"{self._task}.{fingerprint.hex()}"

    def _copy_payload(self, payload: memoryview) -> memoryview:
        (copy := self._buffers.allocate(len(payload)))[:] = payload
        return copy

    def _read_slices(self, path: Path, payload: memoryview, indexes: range) -> list[bytes]:
        """Fill those slices of `payload`, and return their hashes. A short file gives wrong hashes."""
        slice_hashes = []
        with open(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb", buffering=0) as file:
            for index in indexes:
                offsets = self._shape.locate_slice(index)
                for offset, part in zip(offsets, parts := get_parts(payload, offsets), strict=True):
                    os.preadv(file.fileno(), [part], offset.start)
                slice_hashes.append(hash_slice(parts))
        return slice_hashes

    def has_model(self, fingerprint: bytes) -> bool:
        """Return whether `load_model` will probably succeed."""
        is_unwritten = self._unwritten is not None and self._unwritten[0] == fingerprint
        return is_unwritten or os.path.isfile(self._get_path(fingerprint))

    async def load_model(self, fingerprint: bytes) -> memoryview | None:
        """Return the verified payload with `fingerprint` in a new buffer, or None."""
        if self._unwritten and self._unwritten[0] == fingerprint:
            return self._copy_payload(self._unwritten[1])
        if not self.has_model(fingerprint):
            return None
        path, payload = self._get_path(fingerprint), self._buffers.allocate(self._shape.length)
        count, indexes = (
            min(MAX_READ_THREADS, 1 + len(payload) // MIN_BYTES_PER_THREAD),
            range(self._shape.slice_count),
        )
        ranges = (indexes[len(indexes) * i // count : len(indexes) * (i + 1) // count] for i in range(count))
        with suppress(OSError):
            hashes = await gather_all(
                asyncio.to_thread(self._read_slices, path, payload, item) for item in ranges
            )
            if combine_slice_hashes(self._shape, chain.from_iterable(hashes)) == fingerprint:
                return payload
        return None

    def _write_model(self, fingerprint: bytes, payload: memoryview, other_tasks: Collection[str]) -> bool:
        """Return whether the file is written. The old copy is removed first, which bounds the disk use."""
        try:
            create_directory(self._directory, 0o700)
            for path in self._directory.glob("[!.]*"):
                if path.stem not in other_tasks:
                    path.unlink(missing_ok=True)
            write_cache_file(self._get_path(fingerprint), payload)
        except (OSError, FedvaultError) as error:
            logger.info("cannot keep the model in %s: %s", self._directory, error)
            return False
        return True

    def _start_write(self, other_tasks: Collection[str]) -> None:
        entry = self._unwritten
        assert entry is not None

        def finish_write(write: "asyncio.Future[bool]") -> None:
            self._write = None
            if self._unwritten is not entry:
                self._start_write(other_tasks)
            elif write.result():
                self._unwritten = None

        self._write = asyncio.get_running_loop().run_in_executor(None, self._write_model, *entry, other_tasks)
        self._write.add_done_callback(finish_write)

    def save_model(self, head: Head, model: StoredModel, payload: memoryview) -> None:
        """Keep `payload` if the member trains from it at `head`. The caller may change it after this call.

        A thread writes the file. The client waits for that when it closes.
        """
        state, config = head.state, head.config
        if (
            state.round.parent is None
            or (state.round.parent.fingerprint, self._shape) != (model.fingerprint, model.blob.header.size)
            or state.is_finished
            or self._member not in config.trainers
        ):
            return
        self._unwritten = model.fingerprint, self._copy_payload(payload)
        if self._write is None:
            self._start_write(set(config.task_names) - {self._task})
