"""The size of a shard's file on a storage node: a header, the hash table and the shard, in whole blocks."""

from fedvault.formats.blobs import BlobHeader
from fedvault.formats.sizes import round_up
from fedvault.shards.geometry import Geometry

HEADER_BYTES = 1024
BLOCK_BYTES = 4096


def compute_data_offset(geometry: Geometry) -> int:
    return round_up(HEADER_BYTES + geometry.table_bytes, BLOCK_BYTES)


def compute_file_size(header: BlobHeader) -> int:
    geometry = Geometry(header)
    return compute_data_offset(geometry) + round_up(geometry.shard_bytes, BLOCK_BYTES)
