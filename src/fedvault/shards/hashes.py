"""The hash table of a blob (BLAKE3 of every chunk, stripe-major) and the shard root that commits to it.

Unverified tables and shards are plain buffers. Only this module's functions construct the verified types.
"""

from dataclasses import dataclass, replace

from blake3 import blake3

from fedvault.formats.blobs import Blob, BlobHeader
from fedvault.formats.encoding import Buffer, Tag, compute_digest
from fedvault.shards.errors import ShardHashError, describe_blob
from fedvault.shards.geometry import Geometry


@dataclass(frozen=True, slots=True)
class VerifiedTable:
    """The complete hash table that `blob.shard_root` commits to."""

    consortium_id: bytes
    blob: Blob
    hashes: bytes


@dataclass(frozen=True, slots=True)
class VerifiedShard:
    """The chunks of shard `index` for `stripes`, which match `table`."""

    table: VerifiedTable
    index: int
    stripes: range
    data: memoryview


def select_stripe(shard: VerifiedShard, stripe: int) -> VerifiedShard:
    """Return the shard's chunk of one of its stripes."""
    size, position = len(shard.data) // len(shard.stripes), shard.stripes.index(stripe)
    chunk = shard.data[position * size : (position + 1) * size]
    return replace(shard, stripes=range(stripe, stripe + 1), data=chunk)


def hash_chunk(chunk: Buffer) -> bytes:
    return blake3(chunk).digest()


def compute_shard_root(consortium_id: bytes, header: BlobHeader, table: Buffer) -> bytes:
    return compute_digest(Tag.SHARD_ROOT, (consortium_id, header, table))


def verify_table(consortium_id: bytes, blob: Blob, table: bytes) -> VerifiedTable:
    """Raise ShardHashError unless `table` is the complete hash table that `blob.shard_root` commits to."""
    if (
        len(table) != Geometry(blob.header).table_bytes
        or compute_shard_root(consortium_id, blob.header, table) != blob.shard_root
    ):
        raise ShardHashError(f"the hash table of {describe_blob(blob.header)} does not match its shard root")
    return VerifiedTable(consortium_id, blob, table)


def verify_shard(table: VerifiedTable, shard_index: int, stripes: range, data: Buffer) -> VerifiedShard:
    """Raise ShardHashError unless `data` is exactly that shard's chunks for `stripes`.

    The result shares the memory of `data`, which the caller must no longer write.
    """
    header, view = table.blob.header, memoryview(data)
    geometry = Geometry(header)
    if not 0 <= shard_index < geometry.shard_count or not geometry.is_valid_range(stripes):
        raise ShardHashError(f"{describe_blob(header)} has no shard_index={shard_index}, stripes={stripes}")
    expected_bytes = len(stripes) * geometry.chunk_bytes
    if len(view) != expected_bytes:
        raise ShardHashError(
            f"shard {shard_index} of {describe_blob(header)} has {len(view)} bytes, expected {expected_bytes}"
        )
    for position, stripe in enumerate(stripes):
        expected = geometry.get_chunk_hash(table.hashes, stripe, shard_index)
        if hash_chunk(geometry.get_chunk(view, position)) != expected:
            raise ShardHashError(
                f"shard {shard_index} of {describe_blob(header)} does not match its hash at stripe {stripe}"
            )
    return VerifiedShard(table, shard_index, stripes, view)
