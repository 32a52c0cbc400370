"""An aggregator's attempt to read slices of a blob. It fetches the hash table, and its workers the chunks."""

import asyncio
from collections.abc import Iterable
from itertools import count

from fedvault.coordination.view import RoundView
from fedvault.errors import FedvaultError
from fedvault.formats.aggregator_requests import InputMeasurement
from fedvault.remote.blob_lookup import locate_blob
from fedvault.remote.shard_reader import BlobSource, get_endpoints, list_spare_sources
from fedvault.runtime.tasks import cancel_tasks, gather_all
from fedvault.services.aggregator.context import AggregatorContext
from fedvault.services.aggregator.readers import Peers, create_reader
from fedvault.services.aggregator.round_workers import RoundWorkers
from fedvault.services.aggregator.worker_reads import ReadingWorkspace, ReadOutcome, ReadRequest, ReadState
from fedvault.services.aggregator.workspace import UpdateKey
from fedvault.shards.cipher import BlobCipher
from fedvault.shards.hashes import VerifiedTable

_read_ids = count()


def find_peers(view: RoundView, slices: range, *other_slice_indexes: int) -> Peers:
    """Return the other machines of the committees of `slices` and of `other_slice_indexes`."""
    indexes = (slices.start, *other_slice_indexes)
    machines = dict.fromkeys(machine for index in indexes for machine in view.list_peers(index))
    return Peers(view.round.round_id, tuple(machine.get_endpoint(view.config) for machine in machines))


async def update_holders(context: AggregatorContext, source: BlobSource) -> None:
    header = source.blob.header
    head, entry = await locate_blob(context.ledger, header.round_number, header.member)
    source.holders = get_endpoints(head.config, entry.holders)
    source.spare_sources = list_spare_sources(head.config, entry)


class BlobRead:
    """One attempt to read `source` from `peers`, or else from its holders.

    An attempt that `is_retry` assumes a slow or unstable link: it requests the table before the chunks, and
    one stripe in each request. `completed_indexes` has the slices that it has read, also after a failure.
    """

    def __init__(
        self,
        context: AggregatorContext,
        workers: RoundWorkers,
        source: BlobSource,
        peers: Peers | None,
        is_retry: bool,
    ) -> None:
        self._is_retry, self.completed_indexes = is_retry, set[int]()
        self._context, self._workers, self._source, self._peers = context, workers, source, peers
        self._id, self._reader = (
            next(_read_ids),
            create_reader(context.downloads, context.home.genesis.consortium_id, peers),
        )
        self._calls: dict[int, asyncio.Future[ReadOutcome]] = {}
        self._state = self._create_state(0)

    def _create_state(self, priority: int) -> ReadState:
        source = self._source
        return ReadState(
            source.holders,
            source.spare_sources,
            source.first_shard,
            source.is_uploading,
            priority,
            source.avoided_peers,
        )

    @property
    def request_time(self) -> float:
        """The time of the latest request for the table, or for the slices that have failed."""
        return self._reader.request_time

    def update_state(self, priority: int) -> None:
        """Call when the priority or the source's holders may have changed."""
        if (state := self._create_state(priority)) != self._state:
            self._state, self._reader.priority = state, priority
            for worker_index, call in self._calls.items():
                if not call.done():
                    self._workers.submit_call(worker_index, ReadingWorkspace.set_read_state, self._id, state)

    async def load_table(self, cipher: BlobCipher, fingerprint: bytes) -> VerifiedTable:
        """Raise InvalidBlobError unless the table's slice hashes match `fingerprint`."""
        table = self._source.table = self._source.table or await self._reader.fetch_table(self._source)
        cipher.verify_fingerprint(table.hashes, fingerprint)
        return table

    async def _wait_for_outcome(
        self, call: "asyncio.Future[ReadOutcome]", measurements: dict[int, InputMeasurement]
    ) -> FedvaultError | None:
        """Return the worker's error. Raising it would cancel the other workers, and lose their results."""
        outcome = await call
        measurements.update(outcome.measurements)
        self.completed_indexes.update(outcome.measurements)
        for observe in outcome.observations:
            observe(self._context.downloads.health)
        if outcome.error:
            self._reader.request_time = max(self._reader.request_time, outcome.request_time)
        return outcome.error

    async def read_slices(
        self,
        indexes: Iterable[int],
        cipher: BlobCipher,
        fingerprint: bytes,
        update: UpdateKey | None,
        measurements: dict[int, InputMeasurement],
    ) -> dict[int, InputMeasurement]:
        """Give the workers the ascending `indexes` of `update`, or else of the parent; raise FedvaultError.

        Only the slices that `measurements` lacks are read. Add them to it, also on failure, and return it.
        The table's error takes precedence.
        """
        if self._is_retry:
            await self.load_table(cipher, fingerprint)
        workers, missing = self._workers, [index for index in indexes if index not in measurements]
        request = ReadRequest(self._source.blob, cipher, update, self._peers, self._is_retry)
        self._calls = {
            worker_index: workers.submit_call(
                worker_index, ReadingWorkspace.read_slices, part, self._id, request, self._state
            )
            for worker_index, part in workers.split_slices(missing).items()
        }
        try:
            table = await self.load_table(cipher, fingerprint)
            for worker_index in self._calls:
                workers.submit_call(worker_index, ReadingWorkspace.set_table, self._id, table)
            errors = await gather_all(
                self._wait_for_outcome(call, measurements) for call in self._calls.values()
            )
        finally:
            calls, self._calls = self._calls, {}
            await cancel_tasks(calls.values())
        if error := next(filter(None, errors), None):
            raise error
        return measurements
