"""The hash table of a blob (BLAKE3 of every chunk, stripe-major) and the shard root that commits to it."""

from blake3 import blake3

from fedvault.formats.blobs import Blob, BlobHeader
from fedvault.formats.encoding import Buffer, Tag, compute_digest
from fedvault.shards.errors import ShardHashError, describe_blob
from fedvault.shards.geometry import Geometry


def hash_chunk(chunk: Buffer) -> bytes:
    return blake3(chunk).digest()


def compute_shard_root(consortium_id: bytes, header: BlobHeader, table: Buffer) -> bytes:
    return compute_digest(Tag.SHARD_ROOT, (consortium_id, header, table))


def verify_table(consortium_id: bytes, blob: Blob, table: Buffer) -> None:
    """Raise ShardHashError unless `table` is the complete hash table that `blob.shard_root` commits to."""
    if (
        len(table) != Geometry(blob.header).table_bytes
        or compute_shard_root(consortium_id, blob.header, table) != blob.shard_root
    ):
        raise ShardHashError(f"the hash table of {describe_blob(blob.header)} does not match its shard root")


def verify_chunks(header: BlobHeader, table: Buffer, shard_index: int, stripes: range, data: Buffer) -> None:
    """Raise ShardHashError unless `data` is exactly that shard's chunks for `stripes`.

    `table` must have passed `verify_table`.
    """
    geometry = Geometry(header)
    view = memoryview(data)
    if not 0 <= shard_index < geometry.shard_count or not geometry.is_valid_range(stripes):
        raise ShardHashError(f"{describe_blob(header)} has no shard_index={shard_index}, stripes={stripes}")
    expected_bytes = len(stripes) * geometry.chunk_bytes
    if len(view) != expected_bytes:
        raise ShardHashError(
            f"shard {shard_index} of {describe_blob(header)} has {len(view)} bytes, expected {expected_bytes}"
        )
    for position, stripe in enumerate(stripes):
        expected = geometry.get_chunk_hash(table, stripe, shard_index)
        if hash_chunk(geometry.get_chunk(view, position)) != expected:
            raise ShardHashError(
                f"shard {shard_index} of {describe_blob(header)} does not match its hash at stripe {stripe}"
            )
