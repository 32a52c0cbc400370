"""The reads of a round's updates."""

import asyncio
from collections.abc import Callable, Coroutine, Sequence
from contextlib import suppress
from typing import Any, Self

from fedvault.aggregation.measurements import combine_measurements
from fedvault.coordination.jobs import ReadInput
from fedvault.formats.aggregator_requests import InputMeasurement
from fedvault.formats.statements import Statement
from fedvault.remote.shard_reader import MAX_WINDOW_BYTES, BlobSource, ShardReader, get_endpoints
from fedvault.runtime.tasks import cancel_tasks, gather_all
from fedvault.services.aggregator.context import AggregatorContext
from fedvault.services.aggregator.forwarding import ForwardingReader
from fedvault.services.aggregator.workers import WorkerObject
from fedvault.services.aggregator.workspace import Workspace
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.errors import InvalidBlobError, ShardHashError
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import VerifiedShard, select_stripe, verify_table


class _SharedRead:
    """One read for the jobs of adjacent partitions that start together. Small requests cost more per byte."""

    def __init__(self, measure: Callable[[Self], Coroutine[Any, Any, dict[int, InputMeasurement]]]) -> None:
        self.jobs: list[ReadInput] = []
        self.is_started, self._waiter_count = False, 0
        self._task = asyncio.create_task(measure(self))

    def can_include(self, job: ReadInput) -> bool:
        """A retry is read alone, so that only the partition with unreadable slices keeps failing."""
        last, header = self.jobs[-1], job.statement.blob.header
        slice_count = job.slices.stop - self.jobs[0].slices.start
        return (
            not (self.is_started or job.is_retry or last.is_retry or self._task.cancelling())
            and (job.statement, job.priority, job.slices.start)
            == (last.statement, last.priority, last.slices.stop)
            and slice_count * Geometry(header).plaintext_stripe_bytes <= MAX_WINDOW_BYTES
        )

    async def join(self, job: ReadInput) -> dict[int, InputMeasurement]:
        """Return the measurement of each valid slice. The read ends with the last of its jobs."""
        self.jobs.append(job)
        self._waiter_count += 1
        try:
            return await asyncio.shield(self._task)
        finally:
            self._waiter_count -= 1
            if not (self._waiter_count or self._task.done()):
                await cancel_tasks([self._task])


class InputReader:
    """Runs the ReadInput jobs of one round. The reads of one update share its holders, table and cipher."""

    def __init__(self, context: AggregatorContext, workspace: WorkerObject[Workspace]) -> None:
        self._context, self._workspace = context, workspace
        self._sources: dict[Statement, BlobSource] = {}
        self._ciphers: dict[Statement, BlobCipher] = {}
        self._readers: dict[ReadInput, ShardReader] = {}
        self._last_read: _SharedRead | None = None

    def set_holders(self, statement: Statement, holders: Sequence[int | None], *, is_uploading: bool) -> None:
        source = self._sources.setdefault(statement, BlobSource(statement.blob, ()))
        source.holders, source.is_uploading = (
            get_endpoints(self._context.ledger.head.config, holders),
            is_uploading,
        )
        self._context.downloads.request_poll()

    def offer_table(self, statement: Statement, table: bytes) -> None:
        if table and (source := self._sources[statement]).table is None:
            with suppress(ShardHashError):
                source.table = verify_table(self._context.home.genesis.consortium_id, statement.blob, table)

    def set_priority(self, job: ReadInput) -> None:
        if reader := self._readers.get(job):
            reader.priority = job.priority

    async def _open_update(self, statement: Statement, reader: ShardReader) -> BlobCipher:
        """Return the update's cipher, once its slice hashes are known to match its fingerprint."""
        context = self._context
        if statement not in self._ciphers:
            (content_key,) = await context.keyring.wait_for_content_keys(context.ledger, statement)
            table = await reader.read_table(self._sources[statement])
        if statement not in self._ciphers:
            cipher = BlobCipher(table.consortium_id, statement.blob.header, content_key)
            cipher.verify_fingerprint(table.hashes, statement.fingerprint)
            self._ciphers[statement] = cipher
        return self._ciphers[statement]

    async def _measure_slices(self, read: _SharedRead) -> dict[int, InputMeasurement]:
        """A verdict is about one slice, so that it does not depend on which jobs share the read."""
        job, statement = read.jobs[0], read.jobs[0].statement
        read.is_started, key = True, (statement.member, statement.fingerprint)
        measurements: dict[int, InputMeasurement] = {}

        async def add_slice(index: int, shards: list[VerifiedShard]) -> None:
            chunks = [select_stripe(shard, index) for shard in shards]
            with suppress(InvalidBlobError):
                measurements[index] = await self._workspace.call_method(
                    Workspace.add_update, index, key, cipher, chunks
                )

        async def add_window(shards: list[VerifiedShard]) -> None:
            await gather_all(add_slice(index, shards) for index in shards[0].stripes)

        source = self._sources[statement]
        reader = await ForwardingReader.open(self._context, source, job.is_retry)
        reader.priority = job.priority
        self._readers |= dict.fromkeys(read.jobs, reader)
        with suppress(InvalidBlobError):
            cipher = await self._open_update(statement, reader)
            await reader.read_windows(source, range(job.slices.start, read.jobs[-1].slices.stop), add_window)
        return measurements

    async def measure_input(self, job: ReadInput) -> InputMeasurement:
        """Raise FedvaultError if the store fails, or RefusedError without the group key."""
        if job.statement.blob.header.size != self._context.definition.update_shape:
            return InputMeasurement("spec_mismatch")
        if (read := self._last_read) is None or not read.can_include(job):
            read = self._last_read = _SharedRead(self._measure_slices)
        measurements = await read.join(job)
        corrupt = InputMeasurement("corrupt_payload")
        return combine_measurements(measurements.get(index, corrupt) for index in job.slices)
