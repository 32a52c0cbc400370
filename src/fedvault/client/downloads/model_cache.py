"""A member's copy of the model that a task's current round starts from (journal/2110).

A file's name has the task and the fingerprint, and every read verifies the bytes. So no write needs an
fsync or a lock: a torn, damaged or missing file only causes a download.
"""

import asyncio
import logging
import os
from collections.abc import Callable, Collection
from contextlib import suppress
from functools import partial
from itertools import chain
from pathlib import Path

from fedvault.errors import FedvaultError
from fedvault.formats.blobs import PayloadShape, get_parts
from fedvault.formats.statements import StoredModel
from fedvault.home.directory import Home
from fedvault.ledger.heads import Head
from fedvault.remote.payload_drafts import PayloadDraft
from fedvault.runtime import spools
from fedvault.runtime.buffers import BufferPool
from fedvault.runtime.files import create_directory, write_cache_file
from fedvault.runtime.tasks import gather_all, wait_uninterrupted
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

    def _read_slices(self, file: spools.FileSpool, payload: memoryview | None, indexes: range) -> list[bytes]:
        """Fill those slices of `payload`, if there is one, and return their hashes."""
        slice_hashes = []
        for index in indexes:
            offsets = self._shape.locate_slice(index)
            if payload is None:
                parts = [file.read_range(item.start, item.stop) for item in offsets]
            else:
                for offset, part in zip(offsets, parts := get_parts(payload, offsets), strict=True):
                    os.preadv(file.descriptor, [part], offset.start)
            slice_hashes.append(hash_slice(parts))
        return slice_hashes

    def has_model(self, fingerprint: bytes) -> bool:
        """Return whether `load_model` will probably succeed."""
        is_unwritten = self._unwritten is not None and self._unwritten[0] == fingerprint
        return is_unwritten or os.path.isfile(self._get_path(fingerprint))

    async def load_model(self, fingerprint: bytes) -> memoryview | None:
        """Return the verified payload with `fingerprint` in a new buffer or a private mapping, or None."""
        if self._unwritten and self._unwritten[0] == fingerprint:
            return self._copy_payload(self._unwritten[1])
        if not self.has_model(fingerprint):
            return None
        path, length = self._get_path(fingerprint), self._shape.length
        payload = self._buffers.allocate(length) if length <= spools.MAX_MEMORY_BYTES else None
        count, indexes = (
            min(MAX_READ_THREADS, 1 + length // MIN_BYTES_PER_THREAD),
            range(self._shape.slice_count),
        )
        ranges = (indexes[len(indexes) * i // count : len(indexes) * (i + 1) // count] for i in range(count))
        with suppress(OSError, FedvaultError):
            with open(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb", buffering=0) as opened:
                if os.fstat(opened.fileno()).st_size != length:
                    return None
                file = spools.FileSpool(opened.fileno(), path, length)
            hashes = await gather_all(
                asyncio.to_thread(self._read_slices, file, payload, item) for item in ranges
            )
            if combine_slice_hashes(self._shape, chain.from_iterable(hashes)) == fingerprint:
                return spools.map_spool(file) if payload is None else payload
        return None

    def _replace_file(self, write: Callable[[], object], other_tasks: Collection[str]) -> bool:
        """Return whether the file is written. The old copy is removed first, which bounds the disk use."""
        try:
            create_directory(self._directory, 0o700)
            for path in self._directory.glob("[!.]*"):
                if path.stem not in other_tasks:
                    path.unlink(missing_ok=True)
            write()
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

        write = partial(write_cache_file, self._get_path(entry[0]), entry[1])
        self._write = asyncio.get_running_loop().run_in_executor(None, self._replace_file, write, other_tasks)
        self._write.add_done_callback(finish_write)

    def _is_parent(self, head: Head, model: StoredModel) -> bool:
        """Return whether the member trains from `model` at `head`."""
        state = head.state
        return (
            state.round.parent is not None
            and (state.round.parent.fingerprint, self._shape) == (model.fingerprint, model.blob.header.size)
            and not state.is_finished
            and self._member in head.config.trainers
        )

    def save_model(
        self, head: Head, model: StoredModel, payload: memoryview, copy: memoryview | None = None
    ) -> None:
        """Keep `payload` if the member trains from it at `head`. The caller may change it after this call.

        Nothing else may use `copy`. A thread writes the file. The client waits for that when it closes.
        """
        if self._is_parent(head, model):
            self._unwritten = model.fingerprint, copy or self._copy_payload(payload)
            if self._write is None:
                self._start_write(set(head.config.task_names) - {self._task})

    async def save_large_model(self, head: Head, model: StoredModel, draft: PayloadDraft) -> None:
        """Like `save_model`, but the file of the complete `draft` becomes the copy."""
        if self._is_parent(head, model):
            move = partial(draft.move_file, self._get_path(model.fingerprint))
            replacement = asyncio.to_thread(
                self._replace_file, move, set(head.config.task_names) - {self._task}
            )
            await wait_uninterrupted(asyncio.ensure_future(replacement))
