"""Identity and geometry of a stored blob: an update or a model."""

from collections.abc import Iterable
from typing import Annotated

from msgspec import Meta

from fedvault.formats.encoding import Digest, Name, Signature, Struct, Unsigned

MODEL_MEMBER = ""
MAX_SHARD_COUNT = 64


class Code(Struct, frozen=True):
    """The erasure code, and the upper bound of a chunk's stored size."""

    data_shards: Annotated[int, Meta(ge=1, le=MAX_SHARD_COUNT // 2)]
    parity_shards: Annotated[int, Meta(ge=1, le=MAX_SHARD_COUNT // 2)]
    max_chunk_bytes: Annotated[int, Meta(ge=4096, le=2**22, multiple_of=4096)] = 2**18

    @property
    def shard_count(self) -> int:
        return self.data_shards + self.parity_shards


class BlobHeader(Struct, frozen=True):
    """What is known of a blob before it is encoded. `member` is MODEL_MEMBER for the round's model."""

    round_number: Unsigned
    member: Name
    length: Annotated[int, Meta(ge=1, le=2**36)]
    code: Code

    @property
    def is_model(self) -> bool:
        return self.member == MODEL_MEMBER


class Blob(Struct, frozen=True):
    """`shard_root` commits to the consortium, `header` and the hash of every chunk."""

    header: BlobHeader
    shard_root: Digest


class Receipt(Struct, frozen=True):
    """A storage node's signature over `ReceiptClaim`: it holds that shard durably."""

    node_id: Unsigned
    signature: Signature


def list_holders(receipts: Iterable[Receipt]) -> tuple[int, ...]:
    return tuple(receipt.node_id for receipt in receipts)


class ReceiptClaim(Struct, frozen=True):
    """`generation` is 0 for an upload, and grows with each relocation of the shard."""

    blob: Blob
    shard_index: Unsigned
    generation: Unsigned
