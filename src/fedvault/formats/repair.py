"""The records that change a storage node's state or move shards."""

from statistics import median_low
from typing import Annotated, Literal, TypeAlias

from msgspec import Meta

from fedvault.formats.blobs import MAX_SHARD_COUNT, Receipt
from fedvault.formats.encoding import Signature, Struct, Unsigned
from fedvault.formats.state import BlobEntry
from fedvault.formats.statements import MAX_MEMBER_COUNT, ValidatorSignatures

# This limit bounds the time that a validator spends on one record, and so the delay of a round's records
# behind it.
MAX_RECORD_MOVES = 64

NodeState: TypeAlias = Literal["active", "draining", "lost"]
# A record's time is the median, which f validators cannot move out of the range of the correct ones' times.
VoteTimes: TypeAlias = Annotated[tuple[Unsigned, ...], Meta(min_length=1, max_length=MAX_MEMBER_COUNT)]


class NodeStateChange(Struct, frozen=True):
    """A change of a storage node's state.

    `sequence` is the signer's before the change: the owner's `Member.sequence`, or the node's
    `reinstatement_count`.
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


class TimedNodeLossRecord(NodeLossRecord, frozen=True, tag="timed_node_loss"):
    """Version 3's loss record. Each validator signs (claim, its Unix time in `times_ms`)."""

    times_ms: VoteTimes

    @property
    def time_ms(self) -> int:
        return median_low(self.times_ms)


class ExpiringNodeLossRecord(TimedNodeLossRecord, frozen=True, tag="expiring_node_loss"):
    """Version 4's loss record. Each validator signs ((claim, period), its Unix time in `times_ms`).

    It is valid in `period` and in the next one, so votes from separate outages form no quorum.
    """

    period: Unsigned


class ShardLossClaim(Struct, frozen=True):
    """What validators sign to give a shard to another node. A change of `entry` voids the votes."""

    entry: BlobEntry
    shard_index: Unsigned
    epoch: Unsigned


class ShardLossRecord(Struct, frozen=True, tag="shard_loss"):
    """The record with which the validators move a shard whose holder keeps failing their challenges.

    It has no receipt: the ledger selects the new holder, which then restores the shard as after any damage.
    The votes have the tag SHARD_LOSS, and are otherwise like those of an ExpiringNodeLossRecord.
    """

    claim: ShardLossClaim
    votes: ValidatorSignatures
    times_ms: VoteTimes
    period: Unsigned


class OwnNodeStateRecord(Struct, frozen=True, tag="own_node_state"):
    """The record with which a storage node reinstates itself or, in version 3, declares itself lost.

    `signature` is the node's OWN_NODE_STATE signature of `change`. `votes` are a validator quorum's
    NODE_CHANGE_TIME signatures of (change, the signer's Unix time in `times_ms`). If it `is_early`, as only
    in version 3, their tag is EARLY_REINSTATEMENT, and they also end the node's wait.
    """

    change: NodeStateChange
    signature: Signature
    votes: ValidatorSignatures
    times_ms: VoteTimes
    is_early: bool = False

    @property
    def time_ms(self) -> int:
        return median_low(self.times_ms)


class EmptyStartRecord(Struct, frozen=True, tag="empty_start"):
    """The record with which a starting storage node voids its earlier receipts.

    `signature` is the node's EMPTY_START signature of (node_id, sequence). `sequence` is its
    `empty_start_count` before the record.
    """

    node_id: Unsigned
    sequence: Unsigned
    signature: Signature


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
