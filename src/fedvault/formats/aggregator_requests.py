"""The requests that an aggregator takes. Those defined here travel only between aggregators."""

from typing import Annotated, TypeAlias

from msgspec import Meta

from fedvault.formats.config import MAX_AGGREGATOR_MACHINES, GroupKey
from fedvault.formats.encoding import Name, PublicKey, Signature, Struct, Unsigned
from fedvault.formats.model_requests import (
    GetModelTable,
    ReadInitialModel,
    ReadModelShard,
    ReadModelSlice,
    StoreInitialModel,
)
from fedvault.formats.requests import AnnounceUpdate, GetStatus, ReadShard
from fedvault.formats.round_ids import RoundScoped
from fedvault.formats.statements import MAX_MEMBER_COUNT, ExclusionReason, Manifest

# An exact sum of float64 values spans at most 2,098 bits, and each term takes 53 of them.
MAX_SUM_TERMS = 40


class InputMeasurement(Struct, frozen=True):
    """One input in one partition: why it is invalid, or terms whose exact sum is its squared norm."""

    verdict: ExclusionReason | None
    square_sum: Annotated[tuple[float, ...], Meta(max_length=MAX_SUM_TERMS)] = ()


class PartitionAttestation(Struct, frozen=True):
    """The partition's rows of the model's hash table, and the PARTITION signature of their PartitionClaim."""

    rows: bytes
    signature: Signature


class PartitionReport(Struct, frozen=True):
    """A machine's progress in one partition. `measurements` is empty until it has one for every input.

    `unreadable` has the inputs whose reads fail, with the sender's EXCLUSION signature after the timeout.
    """

    first_slice: Unsigned
    end_slice: Unsigned
    measurements: Annotated[dict[Name, InputMeasurement], Meta(max_length=MAX_MEMBER_COUNT)]
    unreadable: Annotated[dict[Name, Signature | None], Meta(max_length=MAX_MEMBER_COUNT)]
    attestation: PartitionAttestation | None


class SignedManifest(Struct, frozen=True):
    manifest: Manifest
    signature: Signature


class RoundReport(RoundScoped, frozen=True, tag="round_report"):
    """All that a machine has to tell the receiver about a round. It has no reply, and replaces the last one.

    `decision_signature` has tag DECISION, and `signed_manifest` tag ATTESTATION.
    """

    machine_index: Annotated[int, Meta(ge=0, lt=MAX_AGGREGATOR_MACHINES)]
    partitions: tuple[PartitionReport, ...]
    decision_signature: Signature | None = None
    signed_manifest: SignedManifest | None = None


class ForwardShard(Struct, frozen=True, tag="forward_shard"):
    """A request that another aggregator reads a shard for the sender.

    Send `request` to the storage node with `holder_key`, which the sender cannot reach. Same reply.
    """

    holder_key: PublicKey
    request: ReadShard


class ConfirmGroupKey(Struct, frozen=True, tag="confirm_group_key"):
    """A generation that is due at `height`. Reply: the receiver's signature for a KeyGenerationRecord."""

    key: GroupKey
    height: Unsigned


AggregatorRequest: TypeAlias = (
    GetStatus
    | AnnounceUpdate
    | StoreInitialModel
    | ReadInitialModel
    | GetModelTable
    | ReadModelSlice
    | ReadModelShard
    | RoundReport
    | ForwardShard
    | ConfirmGroupKey
)
