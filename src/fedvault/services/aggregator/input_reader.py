"""The reads of a round's updates."""

from collections.abc import Sequence
from contextlib import suppress

from fedvault.aggregation.measurements import combine_measurements
from fedvault.coordination.jobs import ReadInput
from fedvault.formats.aggregator_requests import InputMeasurement
from fedvault.formats.statements import Statement
from fedvault.remote.shard_reader import BlobSource, ShardReader, get_endpoints
from fedvault.runtime.tasks import gather_all
from fedvault.services.aggregator.context import AggregatorContext
from fedvault.services.aggregator.forwarding import ForwardingReader
from fedvault.services.aggregator.workers import WorkerObject
from fedvault.services.aggregator.workspace import Workspace
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.errors import InvalidBlobError, ShardHashError
from fedvault.shards.hashes import VerifiedShard, select_stripe, verify_table


class InputReader:
    """An aggregator's reader of updates.

    Runs the ReadInput jobs of one round. The reads of one update share its holders, table and cipher.
    """

    def __init__(self, context: AggregatorContext, workspace: WorkerObject[Workspace]) -> None:
        self._context, self._workspace = context, workspace
        self._sources: dict[Statement, BlobSource] = {}
        self._ciphers: dict[Statement, BlobCipher] = {}
        self._readers: dict[ReadInput, ShardReader] = {}

    def set_holders(self, statement: Statement, holders: Sequence[int | None], *, is_uploading: bool) -> None:
        source = self._sources.setdefault(statement, BlobSource(statement.blob, ()))
        source.holders = get_endpoints(self._context.ledger.head.config, holders)
        source.is_uploading = is_uploading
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

    async def measure_input(self, job: ReadInput) -> InputMeasurement:
        """Raise FedvaultError if the store fails, or RefusedError without the group key."""
        context, statement, measurements = self._context, job.statement, list[InputMeasurement]()
        if statement.blob.header.size != context.definition.update_shape:
            return InputMeasurement("spec_mismatch")

        key = statement.member, statement.fingerprint

        async def add_slice(index: int, shards: list[VerifiedShard]) -> None:
            chunks = [select_stripe(shard, index) for shard in shards]
            measurements.append(
                await self._workspace.call_method(Workspace.add_update, index, key, cipher, chunks)
            )

        async def add_window(shards: list[VerifiedShard]) -> None:
            await gather_all(add_slice(index, shards) for index in shards[0].stripes)

        source = self._sources[statement]
        reader = self._readers[job] = await ForwardingReader.open(context, source, job.is_retry)
        reader.priority = job.priority
        try:
            cipher = await self._open_update(statement, reader)
            await reader.read_windows(source, job.slices, add_window)
        except InvalidBlobError:
            return InputMeasurement("corrupt_payload")
        return combine_measurements(measurements)
