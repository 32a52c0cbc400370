"""Sizes and offsets of a blob's stripes, chunks and hash table."""

from functools import lru_cache

from fedvault.formats.blobs import BlobHeader, PayloadShape
from fedvault.formats.encoding import Buffer
from fedvault.formats.sizes import divide_rounding_up, round_up

AUTHENTICATION_TAG_BYTES = 16
CHUNK_ALIGNMENT = 64
HASH_BYTES = 32
SEALED_HASH_BYTES = HASH_BYTES + AUTHENTICATION_TAG_BYTES


@lru_cache(maxsize=64)
def _measure_slices(shape: PayloadShape) -> tuple[int, int]:
    """Return the count of slices and the bytes of the first. Every request for a shard needs them."""
    return shape.slice_count, sum(map(len, shape.locate_slice(0)))


class Geometry:
    """The layout of a blob. All its chunks have one size, and a shard is its chunk of every stripe, in order.

    A stripe's plaintext is one slice. A version 1 blob has the fewest stripes whose chunks fit
    `code.max_chunk_bytes`. A data chunk is `plaintext_chunk_bytes` of the zero-padded plaintext, encrypted,
    followed by its authentication tag. A row of the table has a stripe's chunk hashes and its sealed hash.
    """

    def __init__(self, header: BlobHeader) -> None:
        code, self._size = header.code, header.size
        self.data_shards = code.data_shards
        self.shard_count = code.shard_count
        self.row_bytes = self.shard_count * HASH_BYTES
        if isinstance(self._size, int):
            max_stripe_plaintext = code.data_shards * (code.max_chunk_bytes - AUTHENTICATION_TAG_BYTES)
            self.stripe_count = divide_rounding_up(self._size, max_stripe_plaintext)
            stripe_bytes = divide_rounding_up(self._size, self.stripe_count)
        else:
            self.stripe_count, stripe_bytes = _measure_slices(self._size)
            self.row_bytes += SEALED_HASH_BYTES
        min_chunk_bytes = divide_rounding_up(stripe_bytes, code.data_shards) + AUTHENTICATION_TAG_BYTES
        self.chunk_bytes = round_up(min_chunk_bytes, CHUNK_ALIGNMENT)
        self.plaintext_chunk_bytes = self.chunk_bytes - AUTHENTICATION_TAG_BYTES
        self.plaintext_stripe_bytes = self.plaintext_chunk_bytes * code.data_shards
        self.shard_bytes = self.stripe_count * self.chunk_bytes
        self.table_bytes = self.stripe_count * self.row_bytes

    @property
    def stripes(self) -> range:
        return range(self.stripe_count)

    def is_valid_range(self, stripes: range) -> bool:
        return stripes.step == 1 and 0 <= stripes.start <= stripes.stop <= self.stripe_count

    def split_stripes(self, stripes: range, window_bytes: int) -> list[range]:
        """Return the fewest nearly equal windows with at most `window_bytes` of plaintext, or one stripe."""
        count = divide_rounding_up(len(stripes), max(1, window_bytes // self.plaintext_stripe_bytes))
        return [
            stripes[index * len(stripes) // count : (index + 1) * len(stripes) // count]
            for index in range(count)
        ]

    def split_shard(self, stripes: range, max_bytes: int) -> list[range]:
        """Return consecutive ranges of `stripes` whose chunks of one shard fit `max_bytes`, or one stripe."""
        step = max(1, max_bytes // self.chunk_bytes)
        return [stripes[start : start + step] for start in range(0, len(stripes), step)]

    def locate_plaintext(self, stripe: int) -> tuple[range, ...]:
        """Return the payload offsets of the consecutive parts of the stripe's plaintext."""
        if isinstance(self._size, int):
            step = self.plaintext_stripe_bytes
            return (range(self._size)[stripe * step : (stripe + 1) * step],)
        return self._size.locate_slice(stripe)

    def split_chunks(self, data: memoryview) -> list[memoryview]:
        return [self.get_chunk(data, position) for position in range(len(data) // self.chunk_bytes)]

    def get_chunk(self, data: memoryview, position: int) -> memoryview:
        """Return chunk number `position` of a buffer of consecutive chunks."""
        return data[position * self.chunk_bytes : (position + 1) * self.chunk_bytes]

    def get_chunk_hash(self, table: Buffer, stripe: int, shard_index: int) -> bytes:
        offset = stripe * self.row_bytes + shard_index * HASH_BYTES
        return bytes(table[offset : offset + HASH_BYTES])

    def get_sealed_hash(self, table: bytes, stripe: int) -> bytes:
        """Return the encrypted hash of the stripe's slice; empty in a version 1 blob."""
        return table[stripe * self.row_bytes + self.shard_count * HASH_BYTES : (stripe + 1) * self.row_bytes]
