"""The aggregator's worker processes, and the memory that it shares with them."""

import asyncio
import itertools
import mmap
import os
import socket
import subprocess
import sys
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack, asynccontextmanager
from typing import Any

from blake3 import blake3

from fedvault.adapters.payload import PayloadLayout
from fedvault.aggregation.kernels import SEGMENT_ELEMENTS
from fedvault.errors import create_error
from fedvault.formats.blobs import MAX_SHARD_COUNT
from fedvault.formats.encoding import decode_typed
from fedvault.formats.genesis import Genesis
from fedvault.formats.signatures import SigningKey
from fedvault.formats.sizes import divide_rounding_up, round_up
from fedvault.runtime.buffers import HUGE_PAGE_BYTES, create_memory_file
from fedvault.runtime.host_resources import count_usable_cores, read_memory_limit
from fedvault.runtime.tasks import gather_all, start_background_task, wait_uninterrupted
from fedvault.services.aggregator import commands
from fedvault.shards.errors import InvalidBlobError
from fedvault.shards.geometry import Geometry

MAX_WORKER_COUNT = 12
MIN_BYTES_PER_WORKER = 4 * 2**20
SLOTS_PER_WORKER = 2
MAX_SLOT_BYTES = 1300 * 10**6
MAX_SLOT_MEMORY_FRACTION = 0.25


class WorkerLostError(Exception):
    """A worker process has ended, and its part of the sums with it."""


def split_range(item_count: int, part_count: int) -> list[tuple[int, int]]:
    """Return at most `part_count` nonempty, nearly equal (start, end) ranges that cover `item_count`."""
    part_count = min(part_count, item_count)
    return list(itertools.pairwise(item_count * index // part_count for index in range(part_count + 1)))


class WorkerProcess:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer
        self._calls: dict[int, asyncio.Future[commands.WorkerResponse | None]] = {}
        self._call_ids = itertools.count()
        self.read_stripe_count = 0
        self.receiver = start_background_task(self._receive_responses())

    async def _receive_responses(self) -> None:
        try:
            while True:
                response = await commands.read_message(self._reader, commands.WorkerResponse)
                self._calls.pop(response.call_id).set_result(response)
        except (asyncio.IncompleteReadError, ConnectionError):
            pass
        finally:
            for future in self._calls.values():
                future.set_result(None)

    def send(self, command: commands.Command) -> tuple[int, "asyncio.Future[commands.WorkerResponse | None]"]:
        if self.receiver.done():
            raise WorkerLostError
        call_id = next(self._call_ids)
        future = self._calls[call_id] = asyncio.get_running_loop().create_future()
        commands.write_message(self._writer, (call_id, command))
        return call_id, future

    async def call(self, command: commands.Command, result_type: Any = None) -> Any:
        """Even when cancelled, this returns only once the worker has stopped using the shared memory."""
        call_id, future = self.send(command)
        try:
            await asyncio.shield(future)
        except asyncio.CancelledError:
            if not future.done():
                commands.write_message(self._writer, (call_id, commands.Cancel()))
                await wait_uninterrupted(future)
            raise
        return _decode_response(future.result(), result_type)


def _decode_response(response: commands.WorkerResponse | None, result_type: Any) -> Any:
    if response is None:
        raise WorkerLostError
    if response.error_code == commands.INVALID_BLOB_CODE:
        raise InvalidBlobError(response.result.decode())
    if response.error_code:
        raise create_error(response.error_code, response.result.decode())
    return decode_typed(response.result, result_type)


class WorkerPool:
    """The shared memory has two models, the slots for updates in progress, and the shards of one model.

    It is sparse: only the pages in use take memory.
    """

    def __init__(self, genesis: Genesis) -> None:
        self.genesis = genesis
        self.update_layout, self.model_layout = (
            PayloadLayout(genesis.spec),
            PayloadLayout(genesis.spec, "float32"),
        )
        size_limit = max(1, self.update_layout.length // MIN_BYTES_PER_WORKER)
        self._worker_count = min(MAX_WORKER_COUNT, count_usable_cores(), size_limit)
        model_bytes = round_up(self.model_layout.length, HUGE_PAGE_BYTES)
        slot_bytes = round_up(self.update_layout.length, HUGE_PAGE_BYTES)
        max_slot_bytes = min(MAX_SLOT_BYTES, int(MAX_SLOT_MEMORY_FRACTION * read_memory_limit()))
        slot_count = max(
            2, min(SLOTS_PER_WORKER * max(self._worker_count, 8 // size_limit), max_slot_bytes // slot_bytes)
        )
        self.model_offsets = (0, model_bytes)
        self._slots_start = 2 * model_bytes
        self.shards_offset = self._slots_start + slot_count * slot_bytes
        self._free_slots: asyncio.LifoQueue[int] = asyncio.LifoQueue()
        for offset in range(self._slots_start, self.shards_offset, slot_bytes):
            self._free_slots.put_nowait(offset)
        self._descriptor = create_memory_file("fedvault-aggregator")
        os.ftruncate(self._descriptor, self.shards_offset + MAX_SHARD_COUNT * model_bytes)
        self.memory = memoryview(mmap.mmap(self._descriptor, 0))
        self.workers: list[WorkerProcess] = []
        self._read_count = 0

    @asynccontextmanager
    async def start_workers(self, key: SigningKey) -> AsyncIterator[None]:
        element_count = self.model_layout.element_count
        async with AsyncExitStack() as stack:
            stack.callback(os.close, self._descriptor)
            for start, end in split_range(
                divide_rounding_up(element_count, SEGMENT_ELEMENTS), self._worker_count
            ):
                own_end, worker_end = socket.socketpair()
                descriptors = (worker_end.fileno(), self._descriptor)
                with worker_end:
                    process = subprocess.Popen(
                        [
                            sys.executable,
                            "-P",
                            "-m",
                            "fedvault.services.aggregator.worker",
                            *map(str, descriptors),
                        ],
                        pass_fds=descriptors,
                        stdin=subprocess.DEVNULL,
                        env={**os.environ, "OPENBLAS_NUM_THREADS": "1"},
                    )
                stack.callback(process.wait)
                stack.callback(process.kill)
                reader, writer = await asyncio.open_unix_connection(sock=own_end)
                stack.callback(writer.close)
                elements = (start * SEGMENT_ELEMENTS, min(end * SEGMENT_ELEMENTS, element_count))
                commands.write_message(
                    writer,
                    commands.Setup(
                        self.genesis.consortium_id,
                        self.genesis.spec,
                        key.seed,
                        *elements,
                        self._slots_start,
                        self.shards_offset,
                    ),
                )
                self.workers.append(WorkerProcess(reader, writer))
            await self.broadcast(commands.ResetSums())
            yield

    async def watch_workers(self) -> None:
        await asyncio.wait([worker.receiver for worker in self.workers], return_when=asyncio.FIRST_COMPLETED)
        raise WorkerLostError

    async def broadcast(self, command: commands.Command, result_type: Any = None) -> list[Any]:
        """Send `command` to every worker before the first suspension. A cancellation does not undo it."""
        responses = asyncio.gather(*(worker.send(command)[1] for worker in self.workers))
        await wait_uninterrupted(responses)
        return [_decode_response(response, result_type) for response in responses.result()]

    async def map_stripes(
        self,
        stripe_count: int,
        create_command: Callable[[tuple[int, int]], commands.Command],
        result_type: Any = None,
    ) -> list[Any]:
        parts = split_range(stripe_count, len(self.workers))
        return await gather_all(
            worker.call(create_command(part), result_type)
            for worker, part in zip(self.workers, parts, strict=False)
        )

    @asynccontextmanager
    async def reserve_slot(self) -> AsyncIterator[int]:
        offset = await self._free_slots.get()
        try:
            yield offset
        finally:
            self._free_slots.put_nowait(offset)

    async def read_blob(self, source: commands.EncryptedBlob, offset: int) -> None:
        """Decrypt the blob at `offset` in one worker. The link bounds a read, and more workers add flows."""
        stripe_count = Geometry(source.blob.header).stripe_count
        worker = min(self.workers, key=lambda worker: worker.read_stripe_count)
        self._read_count += 1
        worker.read_stripe_count += stripe_count
        try:
            await worker.call(commands.Read(source, (0, stripe_count), offset))
        finally:
            self._read_count -= 1
            worker.read_stripe_count -= stripe_count

    async def compute_fingerprint(self, offset: int, length: int) -> bytes:
        payload = self.memory[offset : offset + length]
        if length < MIN_BYTES_PER_WORKER:
            return blake3(payload).digest()
        thread_count = max(1, len(self.workers) // (self._read_count + 1))
        return await asyncio.to_thread(lambda: blake3(payload, max_threads=thread_count).digest())
