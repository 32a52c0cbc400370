"""The reads of a round's updates."""

import asyncio
import time
from collections.abc import Hashable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from zlib import crc32

from fedvault.aggregation.partitions import Machine
from fedvault.coordination.jobs import ReadInput
from fedvault.coordination.measurements import combine_measurements
from fedvault.coordination.view import RoundView
from fedvault.formats.aggregator_requests import InputMeasurement
from fedvault.formats.statements import Statement
from fedvault.remote.shard_reader import BlobSource, get_endpoints
from fedvault.remote.transfers import MIN_HOLDER_BYTES_PER_SECOND
from fedvault.runtime.tasks import cancel_tasks
from fedvault.services.aggregator.blob_reads import BlobRead, find_peers, update_holders
from fedvault.services.aggregator.context import AggregatorContext
from fedvault.services.aggregator.round_workers import RoundWorkers
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.errors import InvalidBlobError, ShardHashError
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import VerifiedTable, verify_table


@dataclass(eq=False, slots=True)
class _Batch:
    """The jobs of one update that share requests, as the priority of each partition's slices."""

    priorities: dict[range, int] = field(default_factory=dict)
    task: "asyncio.Task[dict[int, InputMeasurement]] | None" = None
    read: BlobRead | None = None

    def update_read(self) -> None:
        if self.read and self.priorities:
            self.read.update_state(min(self.priorities.values()))


@dataclass(slots=True)
class _Update:
    """`batches` has the latest attempt for each partition's slices, from the holders and from the peers.

    `measurements` has the slices that any attempt has read.
    """

    source: BlobSource
    cipher: BlobCipher | None = None
    batches: dict[tuple[range, bool], _Batch] = field(default_factory=dict)
    measurements: dict[int, InputMeasurement] = field(default_factory=dict)


class InputReader:
    """An aggregator's reader of updates.

    Runs the ReadInput jobs of one round. The reads of one update share its holders, table and cipher. First
    attempts with one priority that start in the same iteration of the event loop also share their requests.
    """

    def __init__(self, context: AggregatorContext, workers: RoundWorkers) -> None:
        self._context, self._workers = context, workers
        self._updates: dict[Statement, _Update] = {}
        self._starting_batches: dict[Hashable, _Batch] = {}
        self._avoided_members: set[str] = set()

    def avoid_members(self, resigned: Iterable[Machine]) -> None:
        """Prefer other holders of later updates. A member's nodes usually share its aggregator's machine."""
        self._avoided_members = {machine.organization for machine in resigned}

    def close(self) -> None:
        self._updates.clear()

    def set_holders(self, statement: Statement, holders: Sequence[int | None], *, is_uploading: bool) -> None:
        update = self._updates.setdefault(statement, _Update(BlobSource(statement.blob, ())))
        config, reader = self._context.ledger.head.config, self._context.machine.organization
        owners = [config.node_owners[item].name if item in config.nodes else None for item in holders]
        endpoints = list(get_endpoints(config, holders))
        if is_uploading and statement.member in owners and statement.member != reader:
            # The upload fills the sender's link, so a read from the sender's own node would delay it.
            endpoints[owners.index(statement.member)] = None
        avoided = [index for index, name in enumerate(owners) if name in self._avoided_members - {reader}]
        update.source.avoided_peers = [peer for index in avoided if (peer := endpoints[index])]
        # A read asks each holder of an incomplete list. Those that remain include a spare one.
        for index in avoided[: max(statement.blob.header.code.parity_shards - 2, 0)] if is_uploading else ():
            endpoints[index] = None
        # An own shard uses no link. Without one, the readers of an update start at different holders.
        update.source.first_shard = owners.index(reader) if reader in owners else crc32(reader.encode())
        update.source.holders = endpoints
        update.source.is_uploading, update.source.spare_sources = is_uploading, ()
        for batch in update.batches.values():
            batch.update_read()
        self._context.downloads.request_poll()

    def offer_table(self, statement: Statement, table: bytes) -> None:
        if table and (source := self._updates[statement].source).table is None:
            with suppress(ShardHashError):
                source.table = verify_table(self._context.home.genesis.consortium_id, statement.blob, table)

    def _find_batch(self, job: ReadInput) -> _Batch | None:
        return self._updates[job.statement].batches.get((job.slices, job.uses_peers))

    def set_priority(self, job: ReadInput) -> None:
        if (batch := self._find_batch(job)) and batch.priorities.get(
            job.slices, job.priority
        ) != job.priority:
            batch.priorities[job.slices] = job.priority
            batch.update_read()

    def find_table(self, statement: Statement) -> VerifiedTable | None:
        return update.source.table if (update := self._updates.get(statement)) else None

    def get_wait_seconds(self, job: ReadInput) -> float:
        """Return the time since the latest request of the job's latest attempt."""
        batch = self._find_batch(job)
        return time.monotonic() - batch.read.request_time if batch and batch.read else 0.0

    def compute_progress_seconds(self, job: ReadInput) -> float:
        """Return the time that a holder may take for the slices that the job's latest attempt has read."""
        batch = self._find_batch(job)
        if job.uses_peers or not (batch and batch.read):
            return 0.0
        slice_count = len(batch.read.completed_indexes.intersection(job.slices))
        return slice_count * Geometry(job.statement.blob.header).chunk_bytes / MIN_HOLDER_BYTES_PER_SECOND

    async def _read_batch(
        self, batch: _Batch, job: ReadInput, view: RoundView
    ) -> dict[int, InputMeasurement]:
        """`job` is the batch's first. A retry uses the update's current holders."""
        context, statement, update = self._context, job.statement, self._updates[job.statement]
        if job.is_retry and not job.uses_peers:
            await update_holders(context, update.source)
        if update.cipher is None:
            (content_key,) = await context.keyring.wait_for_content_keys(context.ledger, statement)
            update.cipher = BlobCipher(context.home.genesis.consortium_id, statement.blob.header, content_key)
        peers = find_peers(view, job.slices) if job.uses_peers else None
        batch.read = BlobRead(context, self._workers, update.source, peers, job.is_retry)
        batch.update_read()
        indexes = sorted(index for slices in batch.priorities for index in slices)
        key = statement.member, statement.fingerprint
        return await batch.read.read_slices(
            indexes, update.cipher, statement.fingerprint, key, update.measurements
        )

    def _join_batch(self, job: ReadInput, view: RoundView) -> _Batch:
        """A retry is alone, so that one partition's missing stripes fail no other partition twice."""
        key = job if job.is_retry or job.uses_peers else (job.statement, job.priority)
        batch = self._starting_batches.get(key)
        if batch is None or batch.task is None:
            batch = self._starting_batches[key] = _Batch()
            asyncio.get_running_loop().call_soon(self._starting_batches.pop, key, None)
            batch.task = asyncio.create_task(self._read_batch(batch, job, view))
            # Its jobs may all be cancelled before they get its error.
            batch.task.add_done_callback(lambda task: task.cancelled() or task.exception())
        batch.priorities[job.slices] = job.priority
        self._updates[job.statement].batches[job.slices, job.uses_peers] = batch
        return batch

    async def measure_input(self, job: ReadInput, view: RoundView) -> InputMeasurement:
        """Raise FedvaultError if the sources fail, or RefusedError without the group key."""
        if job.statement.blob.header.size != view.input_shape:
            return InputMeasurement("spec_mismatch")
        batch = self._join_batch(job, view)
        assert batch.task
        try:
            await asyncio.wait([batch.task])
            measurements = batch.task.result()
        except InvalidBlobError:
            return InputMeasurement("corrupt_payload")
        finally:
            del batch.priorities[job.slices]
            if not batch.priorities:
                tasks, batch.task = [] if batch.task.done() else [batch.task], None
                await cancel_tasks(tasks)
        return combine_measurements(measurements[index] for index in job.slices)
