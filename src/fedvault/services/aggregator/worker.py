"""A worker process: it transfers, decodes and sums on behalf of its aggregator, and ends with it."""

import asyncio
import mmap
import os
import signal
import socket
import sys
from contextlib import suppress
from functools import partial

import numpy as np

from fedvault.adapters.payload import Array, PayloadLayout
from fedvault.aggregation import kernels
from fedvault.errors import FedvaultError
from fedvault.formats.config import Endpoint
from fedvault.formats.encoding import encode
from fedvault.formats.requests import ReadShard
from fedvault.formats.signatures import SigningKey
from fedvault.network.pool import ConnectionPool
from fedvault.remote.shard_reader import BlobSource, ShardReader, read_plaintext
from fedvault.remote.shard_writer import send_shard
from fedvault.runtime.buffers import BufferPool
from fedvault.runtime.loop import run_event_loop
from fedvault.runtime.tasks import gather_all
from fedvault.services.aggregator import commands
from fedvault.services.aggregator.messages import RelayShard
from fedvault.shards.codec import encode_stripes
from fedvault.shards.errors import InvalidBlobError
from fedvault.shards.geometry import Geometry

IDLE_BUFFER_BYTES = 160 * 2**20
BATCH_SIZE = 6
BATCH_SECONDS = 0.1


class RelayedReader(ShardReader):
    relay: Endpoint

    def route_request(self, holder: Endpoint, request: ReadShard) -> tuple[Endpoint, object]:
        return self.relay, RelayShard(holder.public_key, request)


class Worker:
    def __init__(self, setup: commands.Setup, memory: memoryview, writer: asyncio.StreamWriter) -> None:
        self._setup, self._memory, self._writer = setup, memory, writer
        self._pool = ConnectionPool(SigningKey(setup.key_seed))
        self._buffers = BufferPool(IDLE_BUFFER_BYTES)
        self._reader = ShardReader(self._pool, setup.consortium_id, self._buffers)
        self._update_layout, self._model_layout = (
            PayloadLayout(setup.spec),
            PayloadLayout(setup.spec, "float32"),
        )
        element_count = setup.end_element - setup.first_element
        self._sums = np.frombuffer(self._buffers.allocate(8 * element_count), np.int64)
        self._sums[:] = 0
        # Any worker may write to any slot, and a page fault for each 4 KiB costs more than decrypting it.
        np.frombuffer(memory[setup.slots_start : setup.slots_end], np.uint8)[:: mmap.PAGESIZE] = 0
        self._accumulations: list[tuple[int, commands.Accumulate]] = []
        self._tasks: dict[int, asyncio.Task[object]] = {}

    def _get_own_elements(self, layout: PayloadLayout, offset: int) -> Array:
        return layout.get_elements(self._memory[offset:])[self._setup.first_element : self._setup.end_element]

    def _respond(self, call_id: int, result: object) -> None:
        commands.write_message(self._writer, commands.WorkerResponse(call_id, encode(result)))

    def handle_command(self, call_id: int, command: commands.Command) -> None:
        """Commands on the sums take effect in the order of their arrival."""
        match command:
            case commands.Accumulate():
                self._accumulations.append((call_id, command))
                # While reads are in progress more updates will follow, and one pass serves them all.
                is_due = not self._tasks or len(self._accumulations) >= BATCH_SIZE
                asyncio.get_running_loop().call_later(
                    0 if is_due else BATCH_SECONDS, self._accumulate_through, call_id
                )
            case commands.ResetSums():
                self._accumulate()
                self._sums[:] = 0
                self._respond(call_id, None)
            case commands.FinalizeMean(parent_offset, divisor, offset):
                self._accumulate()
                parent, model = (
                    self._get_own_elements(self._model_layout, item) for item in (parent_offset, offset)
                )
                kernels.finalize_mean(self._sums, parent, divisor, model)
                self._respond(call_id, None)
            case commands.Encode():
                self._respond(call_id, self._encode(command))
            case commands.Cancel():
                if call_id in self._tasks:
                    self._tasks[call_id].cancel()
            case _:
                task = self._tasks[call_id] = asyncio.create_task(self._transfer(command))
                task.add_done_callback(partial(self._finish_transfer, call_id))

    def _accumulate_through(self, call_id: int) -> None:
        if self._accumulations and self._accumulations[0][0] <= call_id:
            self._accumulate()

    def _accumulate(self) -> None:
        """Run all waiting Accumulate commands in one pass over the parent and the sums."""
        batch, self._accumulations = self._accumulations, []
        if not batch:
            return
        updates = [
            (self._get_own_elements(self._update_layout, command.offset), multiplier)
            for _, command in batch
            for multiplier in command.multipliers
        ]
        parent = self._get_own_elements(self._model_layout, batch[0][1].parent_offset)
        measurements = kernels.accumulate_updates(self._sums, parent, updates)
        for call_id, command in batch:
            self._respond(call_id, measurements[0])
            del measurements[: len(command.multipliers)]

    def _encode(self, command: commands.Encode) -> bytes:
        header, geometry, stripes = command.header, Geometry(command.header), range(*command.stripes)
        first = command.shards_offset + stripes.start * geometry.chunk_bytes
        starts = (first + index * geometry.shard_bytes for index in range(geometry.shard_count))
        shards = [self._memory[start : start + len(stripes) * geometry.chunk_bytes] for start in starts]
        payload = self._memory[command.offset : command.offset + header.length]
        return encode_stripes(
            self._setup.consortium_id, header, command.content_key, payload, stripes, shards
        )

    async def _transfer(
        self, command: commands.Read | commands.TrimmedMean | commands.Store | commands.Connect
    ) -> object:
        match command:
            case commands.Read(source, stripes, offset):
                await self._read(
                    source, range(*stripes), self._memory[offset : offset + source.blob.header.length]
                )
            case commands.TrimmedMean():
                await self._compute_trimmed_mean(command)
            case commands.Store(endpoint, request, offset, length):
                return await send_shard(self._pool, endpoint, request, self._memory[offset : offset + length])
            case commands.Connect(endpoints):
                await self._pool.connect_all(endpoints)
        return None

    def _finish_transfer(self, call_id: int, task: "asyncio.Task[object]") -> None:
        del self._tasks[call_id]
        if not self._tasks:
            asyncio.get_running_loop().call_soon(self._accumulate)
        try:
            self._respond(call_id, None if task.cancelled() else task.result())
        except FedvaultError as error:
            code = commands.INVALID_BLOB_CODE if isinstance(error, InvalidBlobError) else error.code
            commands.write_message(self._writer, commands.WorkerResponse(call_id, str(error).encode(), code))

    async def _read(self, source: commands.EncryptedBlob, stripes: range, payload: memoryview) -> None:
        reader = self._reader
        if source.relay:
            reader = RelayedReader(self._pool, self._setup.consortium_id, self._buffers)
            reader.relay = source.relay
        blob_source = BlobSource(source.blob, source.holders)
        await read_plaintext(reader.decode_stripes, blob_source, source.content_key, stripes, payload)

    async def _compute_trimmed_mean(self, command: commands.TrimmedMean) -> None:
        """Hold one stripe of every input at a time, so that memory does not grow with the payload."""
        layout, model = self._update_layout, self._model_layout.get_elements(self._memory[command.offset :])
        stripe_bytes = Geometry(command.sources[0].blob.header).plaintext_stripe_bytes
        for stripe in range(*command.stripes):
            # Only the stripe's pages of each payload are ever touched.
            payloads = [
                memoryview(mmap.mmap(-1, layout.length, flags=mmap.MAP_PRIVATE)) for _ in command.sources
            ]
            stripes = range(stripe, stripe + 1)
            await gather_all(
                self._read(source, stripes, payload)
                for source, payload in zip(command.sources, payloads, strict=True)
            )
            start, end = (
                max(0, index * stripe_bytes - len(layout.header)) // layout.dtype.itemsize
                for index in (stripe, stripe + 1)
            )
            updates = [layout.get_elements(payload)[start:end] for payload in payloads]
            kernels.compute_trimmed_mean(model[start:end], updates, model[start:end])


def _exit_on_bug(loop: asyncio.AbstractEventLoop, context: dict[str, object]) -> None:
    # A command without a response would stall the aggregator, which replaces a worker that has ended.
    loop.default_exception_handler(context)
    if not isinstance(context.get("exception"), FedvaultError):
        os._exit(1)


async def _serve(socket_descriptor: int, memory_descriptor: int) -> None:
    asyncio.get_running_loop().set_exception_handler(_exit_on_bug)
    reader, writer = await asyncio.open_unix_connection(sock=socket.socket(fileno=socket_descriptor))
    with suppress(asyncio.IncompleteReadError, ConnectionError):
        worker = Worker(
            await commands.read_message(reader, commands.Setup),
            memoryview(mmap.mmap(memory_descriptor, 0)),
            writer,
        )
        while True:
            worker.handle_command(*await commands.read_message(reader, tuple[int, commands.Command]))
    os._exit(0)


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    run_event_loop(_serve(int(sys.argv[1]), int(sys.argv[2])))
