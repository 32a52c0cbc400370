"""The inputs of `Replica.handle_events`. An expired timer is a call without events."""

from dataclasses import dataclass
from typing import TypeAlias

from fedvault.consensus.messages import Message
from fedvault.formats.blocks import BlockBatch, EpochProof
from fedvault.formats.records import Record
from fedvault.formats.round_ids import RoundId


@dataclass(frozen=True, slots=True)
class MessageReceived:
    """The arrival of a consensus message. `sender` is the authenticated public key of another validator."""

    sender: bytes
    message: Message


@dataclass(frozen=True, slots=True)
class PeerDisconnected:
    """The connection to `peer` broke or was refused. It is only a hint that saves a timeout."""

    peer: bytes


@dataclass(frozen=True, slots=True)
class RecordSubmitted:
    """A client's record. RecordCommitted or RecordRefused follows. It uses the quota of `sender`."""

    sender: bytes
    record: Record


@dataclass(frozen=True, slots=True)
class RoundReserved:
    """`member` has begun to upload its update. It is only a hint that lets updates share a block."""

    round_id: RoundId
    member: str


@dataclass(frozen=True, slots=True)
class BarrierRequested:
    """A client's read barrier. BarrierReached follows. `barrier_id` must increase with each request."""

    barrier_id: int


@dataclass(frozen=True, slots=True)
class BatchFetched:
    """Unverified committed blocks from outside the validators' own connections."""

    batch: BlockBatch


@dataclass(frozen=True, slots=True)
class EpochsOffered:
    """Unverified epoch proofs from any sender."""

    proofs: tuple[EpochProof, ...]


Event: TypeAlias = (
    MessageReceived
    | PeerDisconnected
    | RecordSubmitted
    | RoundReserved
    | BarrierRequested
    | BatchFetched
    | EpochsOffered
)
