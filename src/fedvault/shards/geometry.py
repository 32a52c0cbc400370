"""Sizes and offsets of a blob's stripes, chunks and hash table."""

from fedvault.formats.blobs import BlobHeader
from fedvault.formats.encoding import Buffer
from fedvault.formats.sizes import divide_rounding_up, round_up

AUTHENTICATION_TAG_BYTES = 16
CHUNK_ALIGNMENT = 64
HASH_BYTES = 32


class Geometry:
    """A blob has the fewest stripes whose chunks fit `code.max_chunk_bytes`, and all its chunks are one size.

    Data chunk `stripe * data_shards + shard_index` is `plaintext_chunk_bytes` of the zero-padded payload,
    encrypted, followed by its authentication tag. A shard is its chunk of every stripe, in order.
    """

    def __init__(self, header: BlobHeader) -> None:
        code = header.code
        self.data_shards = code.data_shards
        self.shard_count = code.shard_count
        max_stripe_plaintext = code.data_shards * (code.max_chunk_bytes - AUTHENTICATION_TAG_BYTES)
        self.stripe_count = divide_rounding_up(header.length, max_stripe_plaintext)
        min_chunk_bytes = (
            divide_rounding_up(header.length, self.stripe_count * code.data_shards) + AUTHENTICATION_TAG_BYTES
        )
        self.chunk_bytes = round_up(min_chunk_bytes, CHUNK_ALIGNMENT)
        self.plaintext_chunk_bytes = self.chunk_bytes - AUTHENTICATION_TAG_BYTES
        self.plaintext_stripe_bytes = self.plaintext_chunk_bytes * code.data_shards
        self.shard_bytes = self.stripe_count * self.chunk_bytes
        self.table_bytes = self.stripe_count * self.shard_count * HASH_BYTES

    @property
    def stripes(self) -> range:
        return range(self.stripe_count)

    def is_valid_range(self, stripes: range) -> bool:
        return stripes.step == 1 and 0 <= stripes.start <= stripes.stop <= self.stripe_count

    def split_stripes(self, stripes: range, window_bytes: int) -> list[range]:
        """Return consecutive windows with at most `window_bytes` of plaintext, or with one stripe."""
        step = max(1, window_bytes // self.plaintext_stripe_bytes)
        return [stripes[start : start + step] for start in range(0, len(stripes), step)]

    def get_chunk(self, data: memoryview, position: int) -> memoryview:
        """Return chunk number `position` of a buffer of consecutive chunks."""
        return data[position * self.chunk_bytes : (position + 1) * self.chunk_bytes]

    def get_chunk_hash(self, table: Buffer, stripe: int, shard_index: int) -> bytes:
        offset = (stripe * self.shard_count + shard_index) * HASH_BYTES
        return bytes(table[offset : offset + HASH_BYTES])
