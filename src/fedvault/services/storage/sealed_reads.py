"""Prototype: a holder serves its shard of an uncertified model under a random key, which it reveals later."""

import asyncio
import os

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from fedvault.errors import RefusedError
from fedvault.formats.blobs import Blob, BlobHeader
from fedvault.formats.config import Identity
from fedvault.formats.storage_requests import GetSealKey, ReadSealedShard
from fedvault.network.server import Reply
from fedvault.services.storage.node import Node
from fedvault.services.storage.reads import Reads
from fedvault.shards.geometry import Geometry

POLL_SECONDS = 0.01


class SealedReads:
    def __init__(self, node: Node, reads: Reads) -> None:
        self._node, self._reads = node, reads
        self._sealed: tuple[Blob, int, bytes, memoryview] | None = None
        self._lock = asyncio.Lock()

    async def _seal_shard(self, header: BlobHeader, index: int) -> memoryview:
        async with self._lock:
            while not self._sealed or (self._sealed[0].header, self._sealed[1]) != (header, index):
                for (blob, shard_index), shard in self._node.cache._shards.items():
                    if (blob.header, shard_index) == (header, index):
                        key = os.urandom(32)
                        data = (
                            Cipher(algorithms.AES(key), modes.CTR(bytes(16))).encryptor().update(shard.data)
                        )
                        self._sealed = blob, index, key, memoryview(data)
                        return self._sealed[3]
                if self._node.replica.state.round.number > header.round_number:
                    raise RefusedError("the node has no such shard", "not_found")
                await asyncio.sleep(POLL_SECONDS)
            return self._sealed[3]

    async def read_shard(self, peer: Identity, message: ReadSealedShard) -> Reply:
        request, header = message.request, message.request.blob.header
        if peer.role != "member" or not header.is_model:
            raise RefusedError("only a member may read a sealed shard, and only a model's")
        data, size = await self._seal_shard(header, request.shard_index), Geometry(header).chunk_bytes
        return Reply(b"", data[request.first_stripe * size :][: request.stripe_count * size])

    async def get_key(self, request: GetSealKey) -> bytes:
        if not self._sealed or self._sealed[:2] != (request.blob, request.shard_index):
            raise RefusedError("the node has not sealed this shard", "not_found")
        key = self._sealed[2]
        await self._reads._get_shard_key(request.blob, request.shard_index)
        return key
