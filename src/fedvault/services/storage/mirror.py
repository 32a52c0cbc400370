"""Prototype: a node relays one shard of the current model to a group of members, who verify the model."""

import asyncio

from fedvault.client.hedging import compute_transfer_timeout
from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.config import Identity
from fedvault.formats.requests import ReadShard
from fedvault.formats.storage_requests import MirrorShard
from fedvault.network.server import Reply
from fedvault.services.storage.node import Node
from fedvault.shards.geometry import Geometry


class Mirror:
    """Keeps one shard, so a member that requests another evicts it."""

    def __init__(self, node: Node) -> None:
        self._node = node
        self._request: ReadShard | None = None
        self._download: asyncio.Task[memoryview] | None = None

    async def _download_shard(self, holder_key: bytes, request: ReadShard) -> memoryview:
        node, size = self._node, Geometry(request.blob.header).shard_bytes
        for holder in node.replica.config.nodes.values():
            if holder.endpoint.public_key == holder_key:
                data, timeout = node.files.buffers.allocate(size), compute_transfer_timeout(size)
                await node.pool.call(holder.endpoint, request, bytes, into=data, timeout=timeout)
                return data
        raise InvalidInputError("holder_key is not the key of a storage node")

    async def read_shard(self, peer: Identity, message: MirrorShard) -> Reply:
        request, header = message.request, message.request.blob.header
        if peer.role != "member" or not header.is_model or request.include_table:
            raise RefusedError("only a member may read a mirror, and only a model without its table")
        geometry = Geometry(header)
        stripes = range(request.first_stripe, request.first_stripe + request.stripe_count)
        if header.length > self._node.replica.genesis.max_payload_length or not geometry.is_valid_range(
            stripes
        ):
            raise InvalidInputError(f"length={header.length} or stripes={stripes} is out of range")
        whole = ReadShard(request.blob, request.shard_index, 0, geometry.stripe_count, False)
        if self._download is None or whole != self._request:
            self._request = whole
            self._download = asyncio.create_task(self._download_shard(message.holder_key, whole))
        self._node.pacer.record_round_traffic()
        data = await asyncio.shield(self._download)
        return Reply(b"", data[stripes.start * geometry.chunk_bytes : stripes.stop * geometry.chunk_bytes])
