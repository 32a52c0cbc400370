"""The requests that an aggregator takes. Those defined here travel only between aggregators."""

from typing import Annotated, TypeAlias

from msgspec import Meta

from fedvault.formats.blobs import Blob
from fedvault.formats.config import MAX_AGGREGATOR_MACHINES, GroupKey
from fedvault.formats.encoding import Name, Signature, Struct, Unsigned
from fedvault.formats.masking import PROJECTION_BYTES, Projection
from fedvault.formats.model_requests import (
    GetModelTable,
    ReadInitialModel,
    ReadModelDelta,
    ReadModelShard,
    ReadModelSlice,
    StoreInitialModel,
)
from fedvault.formats.requests import AnnounceUpdate, GetEpochProof, GetStatus
from fedvault.formats.round_ids import RoundScoped
from fedvault.formats.round_records import FailureReason
from fedvault.formats.statements import MAX_MEMBER_COUNT, ExclusionReason, Manifest, MemberSignatures

# An exact sum of float64 values spans at most 2,098 bits, and each term takes 53 of them.
MAX_SUM_TERMS = 40
# A payload has at most 2**34 words, and the square of one is at most 2**62.
SQUARE_SUM_BYTES = 16


class InputMeasurement(Struct, frozen=True):
    """One input in one partition: why it is invalid, or terms whose exact sum is its squared norm.

    A valid masked input has no terms, but the `projection` of those slices under its statement's challenge.
    """

    verdict: ExclusionReason | None
    square_sum: Annotated[tuple[float, ...], Meta(max_length=MAX_SUM_TERMS)] = ()
    projection: Annotated[bytes, Meta(max_length=PROJECTION_BYTES)] = b""


class PartitionAttestation(Struct, frozen=True):
    """A machine's result for a partition, and its signature. `rows` is one of the following.

    With tag PARTITION, the partition's rows of the model's hash table. In a masked round, SQUARE_SUM_BYTES
    follow them: the big-endian sum of the squares of the unmasked sum. With tag MEASUREMENTS, the digest of
    the round's input set, and then the encoded array of each input's InputMeasurement.
    """

    rows: bytes
    signature: Signature


class AttestedRows(Struct, frozen=True):
    """A partition's rows, with the signatures of the threshold of its committee."""

    rows: bytes
    signatures: MemberSignatures


class PartitionReport(Struct, frozen=True):
    """A machine's progress in one partition. Without `measurements`, the last ones still apply.

    `unreadable` has the sender's EXCLUSION signatures. It forwards each proof once that step is overdue.
    """

    first_slice: Unsigned
    end_slice: Unsigned
    measurements: PartitionAttestation | None
    unreadable: Annotated[dict[Name, Signature], Meta(max_length=MAX_MEMBER_COUNT)]
    attestation: PartitionAttestation | None
    proof: AttestedRows | None = None
    measurement_proof: AttestedRows | None = None


class SignedManifest(Struct, frozen=True):
    manifest: Manifest
    signature: Signature


class SignedFailure(Struct, frozen=True):
    reason: FailureReason
    signature: Signature


class RoundReport(RoundScoped, frozen=True, tag="round_report"):
    """All that a machine has to tell the receiver about a round. It has no reply, and replaces the last one.

    `decision_signature` has tag DECISION, and `signed_manifest` tag ATTESTATION. `holder_approvals` are the
    SUBSTITUTE_HOLDERS signatures for the counts 1, 2, and so on. The sender has measured at least
    `measured_count` inputs in all its active partitions. With `lacks_seeds`, its wait for the released seeds
    has timed out. `signed_failure` has tag ROUND_FAILURE. `previews` are projections, which the measurements
    of later reports may name by their BLAKE3 hashes. Up to `last_resigned_round`, the sender is too slow to
    be active in masked rounds.
    """

    machine_index: Annotated[int, Meta(ge=0, lt=MAX_AGGREGATOR_MACHINES)]
    partitions: tuple[PartitionReport, ...]
    decision_signature: Signature | None = None
    signed_manifest: SignedManifest | None = None
    holder_approvals: Annotated[tuple[Signature, ...], Meta(max_length=MAX_MEMBER_COUNT)] = ()
    measured_count: Unsigned = 0
    lacks_seeds: bool = False
    signed_failure: SignedFailure | None = None
    previews: tuple[Projection, ...] = ()
    last_resigned_round: Unsigned = 0


class ReadRetainedStripe(RoundScoped, frozen=True, tag="read_retained_stripe"):
    """A request for ciphertext that the receiver has read of an input or the parent of its current round.

    Reply: `data_shards` shard indexes as bytes; the body has their chunks of `stripe`. Without a `stripe`,
    the reply is the hash table.
    """

    blob: Blob
    stripe: Unsigned | None


class ConfirmGroupKey(Struct, frozen=True, tag="confirm_group_key"):
    """A generation that is due at `height`. Reply: the receiver's signature for a KeyGenerationRecord."""

    key: GroupKey
    height: Unsigned


AggregatorRequest: TypeAlias = (
    GetStatus
    | GetEpochProof
    | AnnounceUpdate
    | StoreInitialModel
    | ReadInitialModel
    | GetModelTable
    | ReadModelSlice
    | ReadModelDelta
    | ReadModelShard
    | RoundReport
    | ReadRetainedStripe
    | ConfirmGroupKey
)
