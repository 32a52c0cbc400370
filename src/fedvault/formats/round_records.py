"""The records of a round. A record's tag is its `kind` in the ledger log."""

from collections.abc import Mapping
from statistics import median_low
from typing import Annotated, Literal, TypeAlias

from msgspec import Meta

from fedvault.formats.blobs import MAX_SHARD_COUNT, Receipt
from fedvault.formats.encoding import Digest, Name, PublicKey, Signature, Struct, Tag, Text, Unsigned
from fedvault.formats.masking import ReleasedSeeds
from fedvault.formats.round_ids import RoundId, RoundScoped
from fedvault.formats.statements import (
    MAX_MEMBER_COUNT,
    ApprovedManifest,
    AttestedManifest,
    CertificationRequest,
    ComparedRequest,
    Manifest,
    MemberSignature,
    MemberSignatures,
    PartitionClaim,
    PublishedManifest,
    SignedStatement,
    ValidatorSignatures,
)

# One receipt for each shard, in shard order.
Receipts: TypeAlias = Annotated[tuple[Receipt, ...], Meta(max_length=MAX_SHARD_COUNT)]
FailureReason: TypeAlias = Literal["oversized_sum", "missing_seed"]


class UpdateRecord(Struct, frozen=True, tag="update"):
    """A member's certification request, with the receipts of the holders that it names."""

    signed: SignedStatement | CertificationRequest | ComparedRequest
    receipts: Receipts


class MaskedUpdateRecord(UpdateRecord, frozen=True, tag="masked_update"):
    """An update of a masked round.

    `approvals` are the INSPECTION signatures of a majority of the round's inspectors, sorted by name.
    """

    approvals: MemberSignatures


class Revocation(RoundScoped, frozen=True):
    member: Name
    fingerprint: Digest
    reason: Text


class RevocationRecord(Struct, frozen=True, tag="revocation"):
    """The record with which a member withdraws its update.

    `signature` is the REVOCATION signature of the sender's submit key or admin key.
    """

    revocation: Revocation
    signature: Signature


class CloseRecord(RoundScoped, frozen=True, tag="close"):
    """The record that closes a round and fixes its input set.

    `votes` are a quorum's CLOSE signatures of (epoch, round_id, is_complete).

    With `is_complete`, the record is valid only once every member has a certificate.
    """

    epoch: Unsigned
    is_complete: bool
    votes: ValidatorSignatures


class TimedCloseRecord(CloseRecord, frozen=True, tag="timed_close"):
    """Version 2's close record. Each signer appends its Unix time, in `times_ms`, to the signed value."""

    times_ms: Annotated[tuple[Unsigned, ...], Meta(max_length=MAX_MEMBER_COUNT)]

    @classmethod
    def from_votes(
        cls, round_id: RoundId, epoch: int, is_complete: bool, votes: Mapping[int, tuple[bytes, int]]
    ) -> "TimedCloseRecord":
        """`votes` has the signature and the time of each validator index."""
        signatures = ValidatorSignatures.from_mapping({signer: vote[0] for signer, vote in votes.items()})
        return cls(
            round_id, epoch, is_complete, signatures, tuple(votes[item][1] for item in signatures.signers)
        )

    @property
    def time_ms(self) -> int:
        """The round's time, on which no rule depends. A quorum's median lies between two correct clocks."""
        return median_low(self.times_ms)


class ExclusionRecord(RoundScoped, frozen=True, tag="exclusion"):
    """An input that the store cannot return. Aggregators sign (round_id, member) with tag EXCLUSION."""

    member: Name
    signatures: MemberSignatures


class AbsenceRecord(RoundScoped, frozen=True, tag="absence"):
    """An aggregator that is down. For this round, each of its committees gains the next ranked aggregator.

    `votes` are a validator quorum's ABSENCE signatures of (epoch, round_id, member).
    """

    member: Name
    votes: ValidatorSignatures


class OverdueRecord(RoundScoped, frozen=True, tag="overdue"):
    """The expiry of a closed round's timeout for the `count`th time. Each of its committees gains standbys.

    `votes` are a validator quorum's OVERDUE signatures of (epoch, round_id, count).
    """

    count: Unsigned
    votes: ValidatorSignatures


class DecisionRecord(Struct, frozen=True, tag="decision"):
    """A round's manifest without its model. The first committee signs `decision` with tag DECISION."""

    decision: Manifest
    signatures: MemberSignatures

    @property
    def round_id(self) -> RoundId:
        return self.decision.round_id


class ModelRecord(Struct, frozen=True, tag="model"):
    """The record that ends a round. Without a model, it has no `receipts` and no publisher."""

    attested: AttestedManifest | PublishedManifest | ApprovedManifest
    receipts: Receipts


class MaskedModelRecord(ModelRecord, frozen=True, tag="masked_model"):
    """The record that ends a masked round with a model. With `seeds`, anyone can unmask the inputs' sum."""

    seeds: ReleasedSeeds


class FailureRecord(RoundScoped, frozen=True, tag="failure"):
    """The record that ends a decided masked round without a model.

    The first committee signs (round_id, the DECISION digest, reason) with tag ROUND_FAILURE.
    """

    reason: FailureReason
    signatures: MemberSignatures


class EvidenceRecord(Struct, frozen=True, tag="evidence"):
    """Two certification requests of one member for one round, with different fingerprints."""

    first: SignedStatement | CertificationRequest | ComparedRequest
    second: SignedStatement | CertificationRequest | ComparedRequest


class KeyedEvidenceRecord(EvidenceRecord, frozen=True, tag="keyed_evidence"):
    """Evidence that names the submit keys of its requests, for a member with too many keys to try each."""

    keys: tuple[PublicKey, PublicKey]


class AttestationEvidenceRecord(Struct, frozen=True, tag="attestation_evidence"):
    """An attestation that names the same exclusion records as the certified manifest, and differs from it."""

    manifest: Manifest
    attestation: MemberSignature


class PartitionEvidenceRecord(Struct, frozen=True, tag="partition_evidence"):
    """A wrong attestation of a partition: `attestation` signs `claim` with `wrong_hash` as its `rows_hash`.

    `witnesses` are the PARTITION signatures of `claim` itself by the threshold of aggregators.
    """

    claim: PartitionClaim
    witnesses: MemberSignatures
    wrong_hash: Digest
    attestation: MemberSignature

    @property
    def round_id(self) -> RoundId:
        return self.claim.header.round_id

    @property
    def member(self) -> str:
        return self.attestation.member


class TickRecord(Struct, frozen=True, tag="tick"):
    """The record that ends a period without a round.

    Ends `period` after a timeout. `votes` are a quorum's TICK signatures of (epoch, period).
    """

    period: Unsigned
    votes: ValidatorSignatures


class RestartRecord(Struct, frozen=True, tag="restart"):
    """A no-op that proves a block newer than `nonce`. The validator signs `nonce` with tag RESTART."""

    member: Name
    nonce: Digest
    signature: Signature

    def get_signed_value(self) -> tuple[Tag, object]:
        return Tag.RESTART, self.nonce


class LogLossRecord(RestartRecord, frozen=True, tag="log_loss"):
    """The restart record of a validator without a vote log. It signs (nonce, is_recovery) with tag LOG_LOSS.

    With `is_recovery`, its operator has run `validator recover`, and the validator may have its log.
    """

    is_recovery: bool

    def get_signed_value(self) -> tuple[Tag, object]:
        return Tag.LOG_LOSS, (self.nonce, self.is_recovery)
