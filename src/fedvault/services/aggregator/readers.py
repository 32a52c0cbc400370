"""An aggregator's two sources of a blob: its holders, and the other machines of a committee."""

import asyncio
import math
import time
from collections.abc import Callable, Coroutine
from typing import Any, NamedTuple, TypeVar

from fedvault.adapters.payload import allocate_buffer
from fedvault.coordination.inputs import FIRST_STANDBY_PRIORITY
from fedvault.errors import FedvaultError
from fedvault.formats.aggregator_requests import ReadRetainedStripe
from fedvault.formats.blobs import BlobHeader
from fedvault.formats.config import Endpoint
from fedvault.formats.requests import ReadShard
from fedvault.formats.round_ids import RoundId
from fedvault.remote.shard_reader import BlobSource, ShardReader
from fedvault.remote.transfers import Transfers
from fedvault.shards.errors import ShardHashError
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import VerifiedShard, VerifiedTable, verify_shard
from fedvault.transfers.link_limit import TrafficClass
from fedvault.transfers.scheduler import Job, Source

T = TypeVar("T")


class Peers(NamedTuple):
    """The other machines of a committee in the round `round_id`."""

    round_id: RoundId
    endpoints: tuple[Endpoint, ...]


class AttemptReader(ShardReader):
    """A reader from the holders, for one attempt. It sent its latest request at `request_time`.

    The aggregator calls only `fetch_table`. A worker gets the table from it, and then sets `has_table`.
    With `reads_single_stripes`, a connection reset discards only the few stripes that are in transfer.
    """

    reads_single_stripes = False

    def __init__(self, transfers: Transfers, consortium_id: bytes) -> None:
        super().__init__(transfers, consortium_id)
        self.request_time, self.has_table = time.monotonic(), asyncio.Event()
        self._jobs, self._wait_seconds = set[Job](), 0.0

    def set_hedge_delay(self, seconds: float) -> None:
        """Make every transfer late `seconds` later than otherwise, also those that are running."""
        self._wait_seconds = seconds
        for job in self._jobs:
            job.wait_seconds = seconds

    async def run_transfers(
        self,
        job: Job,
        read: Callable[[Source], Coroutine[Any, Any, T]],
        on_error: Callable[[Source, FedvaultError], object],
    ) -> dict[int, T]:
        job.wait_seconds = self._wait_seconds
        self._jobs.add(job)
        try:
            return await super().run_transfers(job, read, on_error)
        finally:
            self._jobs.remove(job)

    async def read_table(self, blob_source: BlobSource) -> VerifiedTable:
        await self.has_table.wait()
        assert blob_source.table
        return blob_source.table

    def list_windows(self, header: BlobHeader, stripes: range) -> list[range]:
        if self.reads_single_stripes:
            return Geometry(header).split_stripes(stripes, 0)
        return super().list_windows(header, stripes)

    def allocate_buffer(self, size: int) -> memoryview:
        return allocate_buffer(size)

    async def request_shard(self, source: Source, request: ReadShard, size: int) -> tuple[bytes, memoryview]:
        self.request_time = time.monotonic()
        return await super().request_shard(source, request, size)

    def get_traffic_class(self) -> TrafficClass:
        return TrafficClass.STANDBY if self.priority >= FIRST_STANDBY_PRIORITY else TrafficClass.ROUND


class PeerReader(AttemptReader):
    """A reader from `peers`, each of which sends whole stripes.

    It verifies every chunk against the hash table, so a wrong one is that peer's failure.
    """

    # An exclusion waits for this reader, so a lying peer must not extend its timeouts.
    min_byte_rate = math.inf
    reads_single_stripes, uses_spare_sources = True, False

    def __init__(self, transfers: Transfers, consortium_id: bytes, peers: Peers) -> None:
        super().__init__(transfers, consortium_id)
        self._round_id, self._sources = peers.round_id, [Source(0, peer) for peer in peers.endpoints]

    def list_sources(self, blob_source: BlobSource) -> list[Source]:
        return self._sources

    def wrap_request(self, source: Source, request: ReadShard) -> object:
        return ReadRetainedStripe(
            self._round_id, request.blob, None if request.include_table else request.first_stripe
        )

    async def read_stripes(self, blob_source: BlobSource, stripes: range) -> list[VerifiedShard]:
        table, geometry = await self.read_table(blob_source), Geometry(blob_source.blob.header)
        request = ReadShard(blob_source.blob, 0, stripes.start, 1, False)
        size = geometry.data_shards * geometry.chunk_bytes

        async def read(source: Source) -> list[VerifiedShard]:
            indexes, data = await self.request_shard(source, request, size)
            if not len(indexes) == len(set(indexes)) == geometry.data_shards:
                raise ShardHashError(f"the reply does not name {geometry.data_shards} distinct shards")
            chunks = zip(indexes, geometry.split_chunks(data), strict=True)
            return [verify_shard(table, index, stripes, chunk) for index, chunk in chunks]

        return (await self.run_job(blob_source, 1, size, read))[0]


def create_reader(transfers: Transfers, consortium_id: bytes, peers: Peers | None) -> AttemptReader:
    return PeerReader(transfers, consortium_id, peers) if peers else AttemptReader(transfers, consortium_id)
