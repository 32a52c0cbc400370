"""Recent shards in memory. O_DIRECT bypasses the page cache, and a new shard is read within seconds."""

import asyncio
from dataclasses import replace
from typing import Generic, TypeVar

from fedvault.formats.blobs import Blob
from fedvault.formats.state import State
from fedvault.runtime.host_resources import read_memory_limit
from fedvault.services.storage.ingest.shard_drafts import ShardImage
from fedvault.services.storage.shard_files import ShardKey
from fedvault.shards.hashes import VerifiedShard, VerifiedTable

MAX_CACHE_BYTES = 128 * 2**20
MAX_CACHE_SHARDS = 256
MAX_MEMORY_FRACTION = 1 / 16
# The bytes for repeated reads are part of the cache's.
MAX_REPEATED_READ_BYTES = 64 * 2**20
MAX_TABLE_BYTES = 16 * 2**20
# What an entry's key and objects occupy.
ENTRY_OVERHEAD_BYTES = 2**12

K = TypeVar("K")
V = TypeVar("V")


def compute_memory_share(process_count: int) -> int:
    """Return the limit of the cache and of each buffer pool, for `process_count` nodes on one host."""
    return int(MAX_MEMORY_FRACTION * read_memory_limit() / process_count)


def is_in_use(blob: Blob, state: State) -> bool:
    """Return whether `blob` belongs to its task's current round, or is the model that this starts from."""
    header = blob.header
    if (current := state.current_rounds.get(header.task)) is None:
        return False
    is_parent = header.is_model and current.parent and header.round_number == current.parent.round_number
    return bool(is_parent) or header.round_number >= current.number


class LruCache(Generic[K, V]):
    """Values of at most `max_bytes` in total. The least recently used is evicted first."""

    def __init__(self, max_bytes: int) -> None:
        self._max_bytes, self.byte_count = max_bytes, 0
        self._entries: dict[K, tuple[V, int]] = {}

    def get(self, key: K) -> V | None:
        if key not in self._entries:
            return None
        entry = self._entries[key] = self._entries.pop(key)
        return entry[0]

    def put(self, key: K, value: V, byte_count: int) -> None:
        if key not in self._entries:
            self._entries[key] = value, byte_count + ENTRY_OVERHEAD_BYTES
            self.byte_count += byte_count + ENTRY_OVERHEAD_BYTES
            self.trim(self._max_bytes)

    def trim(self, max_bytes: int) -> None:
        while self.byte_count > max_bytes:
            self.byte_count -= self._entries.pop(next(iter(self._entries)))[1]


class ShardCache:
    """The round's durable shards, of which the oldest is evicted first. Repeated reads use the rest."""

    def __init__(self, memory_share: int = MAX_CACHE_BYTES) -> None:
        self.max_bytes = min(MAX_CACHE_BYTES, memory_share)
        self._shards: dict[tuple[Blob, int], VerifiedShard] = {}
        # Updates' shards that are being received or written; readers verify them. The result is None if the
        # upload fails, or if the shard is too large for memory.
        self.arriving: dict[tuple[Blob, int], asyncio.Future[ShardImage | None]] = {}
        self.tables = LruCache[tuple[Blob, ShardKey], VerifiedTable](MAX_TABLE_BYTES)
        self.repeated_reads = LruCache[tuple[Blob, int, range], VerifiedShard](MAX_REPEATED_READ_BYTES)
        # The keys that `repeated_reads` would have if it took every read.
        self._recent_reads = LruCache[tuple[Blob, int, range], bool](MAX_REPEATED_READ_BYTES)

    @property
    def byte_count(self) -> int:
        return self.repeated_reads.byte_count + self._shard_bytes

    @property
    def _shard_bytes(self) -> int:
        return sum(len(shard.data) for shard in self._shards.values())

    def get(self, blob: Blob, shard_index: int) -> VerifiedShard | None:
        return self._shards.get((blob, shard_index))

    def put(self, shard: VerifiedShard) -> None:
        self._shards[shard.table.blob, shard.index] = shard
        while len(self._shards) > MAX_CACHE_SHARDS or self._shard_bytes > self.max_bytes:
            del self._shards[next(iter(self._shards))]
        self.repeated_reads.trim(self.max_bytes - self._shard_bytes)

    def record_disk_read(self, shard: VerifiedShard) -> None:
        """Only a second read is kept, so a replay of the history neither copies nor evicts anything."""
        key, size = (shard.table.blob, shard.index, shard.stripes), len(shard.data) + len(shard.table.hashes)
        if self._recent_reads.get(key):
            # The pooled buffer is larger than the chunks.
            self.repeated_reads.put(key, replace(shard, data=memoryview(bytes(shard.data))), size)
            self.repeated_reads.trim(self.max_bytes - self._shard_bytes)
        self._recent_reads.put(key, True, size)

    def evict_shard(self, blob: Blob, shard_index: int) -> None:
        self._shards.pop((blob, shard_index), None)
        self.repeated_reads.trim(0)

    def evict_unused(self, state: State) -> None:
        self._shards = {key: shard for key, shard in self._shards.items() if is_in_use(key[0], state)}
