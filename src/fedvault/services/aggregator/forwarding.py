"""Reads through another aggregator, for one that cannot reach the holders. The reader verifies the shards."""

import asyncio
from collections import defaultdict
from typing import Self

from msgspec.structs import replace

from fedvault.adapters.payload import allocate_buffer
from fedvault.errors import InvalidInputError, RefusedError, UnavailableError
from fedvault.formats.aggregator_requests import ForwardShard
from fedvault.formats.blobs import MODEL_MEMBER, BlobHeader
from fedvault.formats.config import Endpoint
from fedvault.formats.requests import ReadShard
from fedvault.ledger.heads import Head
from fedvault.network.server import Reply
from fedvault.remote.blob_lookup import locate_blob
from fedvault.remote.shard_reader import MAX_WINDOW_BYTES, BlobSource, ShardReader, get_endpoints
from fedvault.remote.transfers import compute_transfer_timeout
from fedvault.services.aggregator.context import AggregatorContext
from fedvault.services.read_limits import ReadLimiter
from fedvault.shards.geometry import AUTHENTICATION_TAG_BYTES, Geometry
from fedvault.transfers.estimates import FAILURE_COST
from fedvault.transfers.scheduler import Source

# The concurrent forwarded reads of one organization. A further read waits.
MAX_FORWARDED_READS_PER_PEER = 16
# A peer is asked before a holder that has just failed, and after any other.
FORWARDING_COST = FAILURE_COST / 4


class ShardForwarder:
    """The handler of ForwardShard."""

    def __init__(self, context: AggregatorContext) -> None:
        self._context, self._limiter = context, ReadLimiter()
        self._slots: dict[str, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(MAX_FORWARDED_READS_PER_PEER)
        )

    def _compute_round_bytes(self, head: Head) -> int:
        """Return the bytes of all shards of a round's updates and parent, each with its hash table."""
        config = head.round_config
        shape = self._context.home.genesis.get_definition(config).model_shape
        geometry = Geometry(BlobHeader(head.state.round.round_id, MODEL_MEMBER, shape, config.storage.code))
        shard_count = (len(config.trainers) + 1) * geometry.shard_count
        return shard_count * (geometry.shard_bytes + geometry.table_bytes)

    async def forward(self, sender: str, message: ForwardShard) -> Reply:
        nodes = self._context.ledger.head.config.nodes.values()
        request = replace(message.request, is_forwarded=True)
        task = request.blob.header.task
        head = self._context.ledger.head.for_task(task)
        if sender not in head.config.active_aggregators:
            raise RefusedError(f"{sender} is not an aggregator of the task {task!r}")
        holder = next(
            (node.endpoint for node in nodes if node.endpoint.public_key == message.holder_key), None
        )
        if holder is None:
            raise UnavailableError("holder_key is not the key of a storage node")
        geometry = Geometry(request.blob.header)
        size = request.stripe_count * geometry.chunk_bytes
        if size > MAX_WINDOW_BYTES + request.stripe_count * AUTHENTICATION_TAG_BYTES:
            raise InvalidInputError(f"stripe_count={request.stripe_count} exceeds a read window")
        # The limit depends only on the ledger, because the sender's own node answers for any forged blob.
        subject, slots = head.state.round.round_id, self._slots[sender]
        await slots.acquire()
        try:
            # A failed read costs nothing, because the sender repeats it until the holder returns.
            self._limiter.check_limit(sender, subject, self._compute_round_bytes(head))
            data = memoryview(bytearray(size))
            table = await self._context.pool.call(
                holder, request, bytes, into=data, timeout=compute_transfer_timeout(size)
            )
            self._limiter.record_read(sender, subject, size + len(table))
        except BaseException:
            slots.release()
            raise
        return Reply(table, data, slots.release)


class ForwardingReader(ShardReader):
    """A ShardReader that can also read each shard through each of `peers`."""

    def __init__(self, context: AggregatorContext, peers: list[Endpoint]) -> None:
        super().__init__(context.downloads, context.home.genesis.consortium_id)
        self._context, self._peers = context, peers

    @classmethod
    async def open(cls, context: AggregatorContext, source: BlobSource, is_retry: bool) -> Self:
        """Return a reader for one attempt. A retry uses the peers, and the blob's current holders."""
        if not is_retry:
            return cls(context, [])
        header = source.blob.header
        head, entry = await locate_blob(context.ledger, header.round_number, header.member)
        source.holders = get_endpoints(head.config, entry.holders)
        return cls(context, context.get_peers())

    def list_sources(self, blob_source: BlobSource) -> list[Source]:
        holders = super().list_sources(blob_source)
        return holders + [
            Source(item.part, peer, FORWARDING_COST, item.peer.public_key)
            for peer in self._peers
            for item in holders
        ]

    def allocate_buffer(self, size: int) -> memoryview:
        return allocate_buffer(size)

    def wrap_request(self, source: Source, request: ReadShard) -> object:
        return ForwardShard(source.route, request) if isinstance(source.route, bytes) else request
