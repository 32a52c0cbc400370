"""Recent shards in memory. O_DIRECT bypasses the page cache, and a new shard is read within seconds."""

import asyncio
from typing import NamedTuple

from fedvault.formats.blobs import Blob
from fedvault.formats.state import RoundState

MAX_CACHE_BYTES = 128 * 2**20
MAX_CACHE_SHARDS = 256


class CachedShard(NamedTuple):
    table: bytes
    data: memoryview


def is_in_use(blob: Blob, round_state: RoundState) -> bool:
    """Return whether `blob` belongs to the current round, or is the model that the round starts from."""
    header, parent = blob.header, round_state.parent
    is_parent = header.is_model and parent is not None and header.round_number == parent.round_number
    return is_parent or header.round_number >= round_state.number


class ShardCache:
    """Holds verified shards that are also durable. The oldest is evicted first."""

    def __init__(self) -> None:
        self._shards: dict[tuple[Blob, int], CachedShard] = {}
        # Updates' shards that are being received or written; None if the upload fails. Readers verify them.
        self.arriving: dict[tuple[Blob, int], asyncio.Future[CachedShard | None]] = {}

    @property
    def byte_count(self) -> int:
        return sum(len(shard.data) for shard in self._shards.values())

    def get(self, blob: Blob, shard_index: int) -> CachedShard | None:
        return self._shards.get((blob, shard_index))

    def put(self, blob: Blob, shard_index: int, shard: CachedShard) -> None:
        self._shards[blob, shard_index] = shard
        while len(self._shards) > MAX_CACHE_SHARDS or self.byte_count > MAX_CACHE_BYTES:
            del self._shards[next(iter(self._shards))]

    def evict_unused(self, round_state: RoundState) -> None:
        self._shards = {key: shard for key, shard in self._shards.items() if is_in_use(key[0], round_state)}
