"""Reading shards on behalf of an aggregator that cannot reach their holders. It verifies them itself."""

import asyncio
from collections import defaultdict

from fedvault.errors import InvalidInputError, UnavailableError
from fedvault.network.server import Reply
from fedvault.remote.hedging import compute_transfer_timeout
from fedvault.remote.shard_reader import WINDOW_BYTES
from fedvault.services.aggregator.context import AggregatorContext
from fedvault.services.aggregator.messages import RelayShard
from fedvault.shards.geometry import Geometry

MAX_RELAYS_PER_PEER = 16


class Relay:
    def __init__(self, context: AggregatorContext) -> None:
        self._context = context
        self._slots: dict[str, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(MAX_RELAYS_PER_PEER)
        )

    async def forward(self, sender: str, message: RelayShard) -> Reply:
        nodes, request = self._context.ledger.head.config.nodes.values(), message.request
        holder = next(
            (node.endpoint for node in nodes if node.endpoint.public_key == message.holder_key), None
        )
        if holder is None:
            raise UnavailableError("holder_key is not the key of a storage node")
        geometry = Geometry(request.blob.header)
        size = request.stripe_count * geometry.chunk_bytes
        if size * geometry.data_shards > 2 * WINDOW_BYTES:
            raise InvalidInputError(f"stripe_count={request.stripe_count} exceeds a read window")
        slots = self._slots[sender]
        await slots.acquire()
        try:
            data = memoryview(bytearray(size))
            table = await self._context.pool.call(
                holder, request, bytes, into=data, timeout=compute_transfer_timeout(size)
            )
        except BaseException:
            slots.release()
            raise
        return Reply(table, data, slots.release)
