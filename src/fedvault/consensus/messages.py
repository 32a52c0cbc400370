"""Messages between validators. The transport authenticates the sender and may lose or reorder them."""

from collections.abc import Iterable
from enum import IntEnum
from typing import Annotated, TypeAlias

from msgspec import Meta

from fedvault.consensus.settings import (
    MAX_BLOCKS_PER_MESSAGE,
    MAX_CERTIFICATES_PER_MESSAGE,
    MAX_MESSAGES_PER_ENVELOPE,
)
from fedvault.formats.blocks import MAX_BLOCK_RECORDS, Block, BlockBatch, Header, QuorumCertificate
from fedvault.formats.encoding import Digest, Signature, Struct, Tag, Unsigned
from fedvault.formats.records import Record
from fedvault.formats.round_ids import RoundId


class VoteKind(IntEnum):
    NOTARIZE = 0
    NULLIFY = 1
    FINALIZE = 2


VOTE_TAGS = {VoteKind.NOTARIZE: Tag.NOTARIZE, VoteKind.NULLIFY: Tag.NULLIFY, VoteKind.FINALIZE: Tag.FINALIZE}


class Vote(Struct, frozen=True, tag=1):
    """The sender's signature of (epoch, view, digest). `digest` is ZERO_DIGEST for NULLIFY."""

    kind: VoteKind
    epoch: Unsigned
    view: Unsigned
    digest: Digest
    signature: Signature


class VoteCertificate(Struct, frozen=True, tag=2):
    """A notarization, nullification or finalization."""

    kind: VoteKind
    quorum: QuorumCertificate


Certificates: TypeAlias = Annotated[
    tuple[VoteCertificate, ...], Meta(max_length=MAX_CERTIFICATES_PER_MESSAGE)
]


class BlockProposal(Struct, frozen=True, tag=3):
    """A message that proposes a block.

    From the leader of the block's view, with the certificates of the parent and the views in between.
    """

    block: Block
    certificates: Certificates


class Heartbeat(Struct, frozen=True, tag=4):
    """A validator's periodic report of its progress.

    `height` and `head_digest` are those of the committed head. `notarized_view` is the highest view with a
    notarization or finalization.
    """

    epoch: Unsigned
    view: Unsigned
    notarized_view: Unsigned
    finalized_view: Unsigned
    height: Unsigned
    is_voting: bool
    head_digest: Digest | None = None


class SyncRequest(Struct, frozen=True, tag=5):
    """A lagging validator's request for what it lacks.

    Asks for the committed blocks above `height`, the blocks `digests`, and recent certificates.

    `proof_epoch` is the epoch of the sender's verifier. `missing_view` also asks for the certificates from
    that view downward.
    """

    height: Unsigned
    proof_epoch: Unsigned
    missing_view: Unsigned
    digests: Annotated[tuple[Digest, ...], Meta(max_length=MAX_BLOCKS_PER_MESSAGE)]


class SyncResponse(Struct, frozen=True, tag=6):
    batch: BlockBatch | None
    certificates: Certificates
    blocks: Annotated[tuple[Block, ...], Meta(max_length=MAX_BLOCKS_PER_MESSAGE)]


class PendingRecords(Struct, frozen=True, tag=7):
    """Records that are valid after the sender's committed `height`."""

    height: Unsigned
    records: Annotated[tuple[Record, ...], Meta(max_length=MAX_BLOCK_RECORDS)]


class CloseVote(Struct, frozen=True, tag=8):
    """The sender's CLOSE signature of `ledger.training.rounds.build_close_claim`; see CloseRecord."""

    epoch: Unsigned
    round_id: RoundId
    is_complete: bool
    time_ms: Unsigned
    signature: Signature


class RestartProbe(Struct, frozen=True, tag=9):
    nonce: Digest


class RestartReply(Struct, frozen=True, tag=10):
    """The sender's highest certificates, and the latest vote that it has from the recipient.

    `epoch` is the latest that the sender knows of, even if it has yet to fetch the blocks before it.
    """

    nonce: Digest
    epoch: Unsigned
    has_log: bool
    certificates: Certificates
    last_vote: Vote | None


class TickVote(Struct, frozen=True, tag=11):
    """The sender's TICK signature of (epoch, period); see TickRecord."""

    epoch: Unsigned
    period: Unsigned
    signature: Signature


class ProposalOutline(Struct, frozen=True, tag=12):
    """A BlockProposal in which a digest stands for each record that the recipient should have."""

    header: Header
    items: Annotated[tuple[Digest | Record, ...], Meta(max_length=MAX_BLOCK_RECORDS)]
    certificates: Certificates


class RecordOffer(Struct, frozen=True, tag=13):
    """The digests of records that have been pending at the sender for a heartbeat interval."""

    digests: Annotated[tuple[Digest, ...], Meta(max_length=MAX_BLOCK_RECORDS)]


class RecordRequest(Struct, frozen=True, tag=14):
    """Asks for records of the recipient's offer or outline. The answer is PendingRecords."""

    digests: Annotated[tuple[Digest, ...], Meta(max_length=MAX_BLOCK_RECORDS)]


Message: TypeAlias = (
    Vote
    | VoteCertificate
    | BlockProposal
    | Heartbeat
    | SyncRequest
    | SyncResponse
    | PendingRecords
    | ProposalOutline
    | RecordOffer
    | RecordRequest
    | CloseVote
    | TickVote
    | RestartProbe
    | RestartReply
)


class Envelope(Struct, frozen=True, tag="consensus"):
    """The network notification that carries messages."""

    messages: Annotated[tuple[Message, ...], Meta(max_length=MAX_MESSAGES_PER_ENVELOPE)]


def compute_envelope_capacity(messages: Iterable[Message]) -> int:
    """Return how many of `messages` may share an envelope.

    Several large ones could exceed the limit of a frame, and their checks would delay the receiver's votes.
    """
    has_large_message = any(isinstance(item, SyncResponse | PendingRecords) for item in messages)
    return 1 if has_large_message else MAX_MESSAGES_PER_ENVELOPE
