"""The records that change a storage node's state or move shards."""

from typing import Annotated, Literal, TypeAlias

from msgspec import Meta

from fedvault.formats.blobs import MAX_SHARD_COUNT, Receipt
from fedvault.formats.encoding import Signature, Struct, Unsigned
from fedvault.formats.state import BlobEntry
from fedvault.formats.statements import ValidatorSignatures

# This limit bounds the time that a validator spends on one record, and so the delay of a round's records
# behind it.
MAX_RECORD_MOVES = 64

NodeState: TypeAlias = Literal["active", "draining", "lost"]


class NodeStateChange(Struct, frozen=True):
    """An owner's change of a storage node's state.

    `sequence` is the owner's `Member.sequence` before the change.
    """

    node_id: Unsigned
    state: NodeState
    sequence: Unsigned


class NodeStateRecord(Struct, frozen=True, tag="node_state"):
    """The record with which an owner changes a storage node's state.

    `signature` is the NODE_STATE signature of `change` by the owner's admin key.
    """

    change: NodeStateChange
    signature: Signature


class LossClaim(Struct, frozen=True):
    """What validators sign to declare a node lost.

    `sequence` is the node's `reinstatement_count`, so votes from before a reinstatement do not count. In
    version 1 it is the owner's `Member.sequence`.
    """

    node_id: Unsigned
    epoch: Unsigned
    sequence: Unsigned


class NodeLossRecord(Struct, frozen=True, tag="node_loss"):
    """The record with which the validators declare a storage node lost.

    `votes` are a validator quorum's NODE_LOSS signatures of `claim`.
    """

    claim: LossClaim
    votes: ValidatorSignatures


class Move(Struct, frozen=True):
    """The move of one shard to a new holder. `receipt` signs the shard's next generation."""

    shard_index: Unsigned
    receipt: Receipt


Moves: TypeAlias = Annotated[tuple[Move, ...], Meta(min_length=1, max_length=MAX_SHARD_COUNT)]


class Relocation(Struct, frozen=True):
    """The moves of one blob's shards.

    `entry` is the blob before `moves`, so a node without history can derive the blob after them.
    """

    entry: BlobEntry
    moves: Moves


class RelocationRecord(Struct, frozen=True, tag="shard_relocation"):
    """The record with which a repairer commits moves of shards.

    `signature` is the RELOCATION signature of `relocations` by the storage node `repairer_id`.
    """

    relocations: Annotated[tuple[Relocation, ...], Meta(min_length=1, max_length=MAX_RECORD_MOVES)]
    repairer_id: Unsigned
    signature: Signature
