"""Identity and geometry of a stored blob: an update or a model."""

from collections.abc import Iterable
from typing import Annotated, Literal

from msgspec import Meta

from fedvault.formats.encoding import Buffer, Digest, Name, Signature, Struct, Unsigned
from fedvault.formats.round_ids import RoundScoped
from fedvault.formats.sizes import divide_rounding_up

MODEL_MEMBER = ""
MAX_SHARD_COUNT = 64
# All three constants are part of the definition of the fingerprint, and the first also of the norm.
SEGMENT_ELEMENTS = 32768
TARGET_SLICE_COUNT = 80
MAX_SLICE_SEGMENTS = 16


class Code(Struct, frozen=True):
    """The erasure code, and the upper bound of a chunk's stored size in a version 1 blob."""

    data_shards: Annotated[int, Meta(ge=1, le=MAX_SHARD_COUNT // 2)]
    parity_shards: Annotated[int, Meta(ge=1, le=MAX_SHARD_COUNT // 2)]
    max_chunk_bytes: Annotated[int, Meta(ge=4096, le=2**22, multiple_of=4096)] = 2**18

    @property
    def shard_count(self) -> int:
        return self.data_shards + self.parity_shards


class PayloadShape(Struct, frozen=True):
    """The sizes of a payload, which define its slices.

    A slice is a range of the elements, followed by an equal part of the payload's header.
    """

    header_bytes: Annotated[int, Meta(ge=0, le=2**32)]
    element_count: Annotated[int, Meta(ge=0, le=2**34)]
    element_bytes: Literal[2, 4, 8]

    @property
    def length(self) -> int:
        return self.header_bytes + self.element_count * self.element_bytes

    @property
    def slice_elements(self) -> int:
        segment_count = divide_rounding_up(self.element_count, SEGMENT_ELEMENTS)
        nearest = (segment_count + TARGET_SLICE_COUNT // 2) // TARGET_SLICE_COUNT
        return SEGMENT_ELEMENTS * min(max(nearest, 1), MAX_SLICE_SEGMENTS)

    @property
    def slice_count(self) -> int:
        return max(divide_rounding_up(self.element_count, self.slice_elements), 1)

    def locate_slice(self, index: int) -> tuple[range, range]:
        """Return the payload offsets of the slice's elements, and of its part of the header."""
        data_step = self.slice_elements * self.element_bytes
        header_step = divide_rounding_up(self.header_bytes, self.slice_count)
        return (
            range(self.header_bytes, self.length)[index * data_step : (index + 1) * data_step],
            range(self.header_bytes)[index * header_step : (index + 1) * header_step],
        )


def get_parts(payload: Buffer, offsets: Iterable[range]) -> list[memoryview]:
    view = memoryview(payload).cast("B")
    return [view[part.start : part.stop] for part in offsets]


class BlobHeader(RoundScoped, frozen=True):
    """What is known of a blob before it is encoded. `member` is MODEL_MEMBER for the round's model.

    `size` is the payload's shape, or only its length in a version 1 blob, which has no slices.
    """

    member: Name
    size: Annotated[int, Meta(ge=1, le=2**36)] | PayloadShape
    code: Code

    @property
    def length(self) -> int:
        return self.size if isinstance(self.size, int) else self.size.length

    @property
    def is_model(self) -> bool:
        return self.member == MODEL_MEMBER


class Blob(Struct, frozen=True):
    """The identity of an encrypted and erasure-coded payload.

    `shard_root` commits to the consortium, `header` and the hash of every chunk.
    """

    header: BlobHeader
    shard_root: Digest


class Receipt(Struct, frozen=True):
    """A storage node's signature over `ReceiptClaim`: it holds that shard durably."""

    node_id: Unsigned
    signature: Signature


def list_holders(receipts: Iterable[Receipt]) -> tuple[int, ...]:
    return tuple(receipt.node_id for receipt in receipts)


class ReceiptClaim(Struct, frozen=True):
    """What a storage node states in a receipt.

    `generation` is 0 for an upload, and grows with each relocation of the shard.
    """

    blob: Blob
    shard_index: Unsigned
    generation: Unsigned

    def build_signed_value(self, empty_start_count: int) -> object:
        """Return what a node with that `StorageNode.empty_start_count` signs."""
        return (self, empty_start_count) if empty_start_count else self
