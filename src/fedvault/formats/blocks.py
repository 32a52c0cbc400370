"""Blocks, and the proofs that a block or record is committed."""

from typing import Annotated, TypeAlias

from msgspec import Meta

from fedvault.formats.encoding import Digest, PublicKey, Struct, Tag, Unsigned, compute_digest
from fedvault.formats.records import Record
from fedvault.formats.statements import ValidatorSignatures

MAX_BLOCK_RECORDS = 512
MAX_BLOCK_BYTES = 2**20

MerklePath: TypeAlias = Annotated[tuple[Digest, ...], Meta(max_length=64)]


class Header(Struct, frozen=True):
    """A block's header, which commits to its records and to the state after them.

    `first_index` is the ledger index of the first record; `history_root` covers all earlier headers.

    A block that ends its epoch has `next_validators`, the VALIDATORS digest of the new keys. Its descendants
    in the old epoch are trailers: they are empty, only prove its commit, and never enter the chain.
    """

    epoch: Unsigned
    view: Unsigned
    height: Unsigned
    parent: Digest
    first_index: Unsigned
    record_count: Unsigned
    records_root: Digest
    state_digest: Digest
    history_root: Digest
    next_validators: Digest | None = None
    is_trailer: bool = False

    def compute_digest(self) -> bytes:
        return compute_digest(Tag.HEADER, self)


class Block(Struct, frozen=True):
    header: Header
    records: Annotated[tuple[Record, ...], Meta(max_length=MAX_BLOCK_RECORDS)]


class QuorumCertificate(Struct, frozen=True):
    """A quorum's signatures of (epoch, view, digest), with tag NOTARIZE, FINALIZE or NULLIFY.

    `digest` is a header's digest, or ZERO_DIGEST for NULLIFY.
    """

    epoch: Unsigned
    view: Unsigned
    digest: Digest
    votes: ValidatorSignatures


class CommitProof(Struct, frozen=True):
    """The proof that a block is committed.

    `finalization` is for the last of `trailers`, or for `header` if there is none; None for genesis.
    """

    header: Header
    finalization: QuorumCertificate | None
    trailers: tuple[Header, ...] = ()


class EpochProof(Struct, frozen=True):
    """The block that ended an epoch, and the validator keys of the next one."""

    commit: CommitProof
    next_validator_keys: tuple[PublicKey, ...]


class Anchor(Struct, frozen=True):
    """A committed header, with a page of the proofs of the epochs that ended since the reader's epoch."""

    epochs: tuple[EpochProof, ...]
    commit: CommitProof


class RecordProof(Struct, frozen=True):
    """The proof that a record is committed.

    `record_path` leads from the record to `header`, and `history_path` from there to the anchor.
    """

    record: Record
    ledger_index: Unsigned
    record_path: MerklePath
    header: Header
    history_path: MerklePath
    anchor: Anchor


class BlockBatch(Struct, frozen=True):
    """Consecutive blocks. `history_path` leads from the last one to the anchor."""

    blocks: Annotated[tuple[Block, ...], Meta(min_length=1)]
    history_path: MerklePath
    anchor: Anchor
