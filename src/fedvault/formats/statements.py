"""What members, aggregators and validators sign."""

from typing import Annotated, Literal, TypeAlias

from msgspec import Meta

from fedvault.formats.blobs import MAX_SHARD_COUNT, Blob, BlobHeader
from fedvault.formats.config import Group, Privacy, Rule
from fedvault.formats.encoding import Digest, Name, Signature, Struct, Tag, Unsigned
from fedvault.formats.masking import Masking, RoundNorms
from fedvault.formats.round_ids import RoundId, RoundScoped
from fedvault.formats.signatures import SigningKey

MAX_MEMBER_COUNT = 1000
MAX_REFERENCE_BYTES = 256

ExclusionReason: TypeAlias = Literal[
    "unreadable",
    "spec_mismatch",
    "corrupt_payload",
    "non_finite",
    "out_of_range",
    "projection_mismatch",
    "seed_mismatch",
    "over_bound",
]
WrappedKey: TypeAlias = Annotated[bytes, Meta(max_length=128)]


class MaskedProtection(Struct, frozen=True):
    wrapped_key: WrappedKey
    masking: Masking


class Statement(Struct, frozen=True):
    """A member's claim to one update. `wrapped_key` opens with generation `key_generation` of `key_group`.

    `protection` is only the wrapped key in a plaintext round. In a masked one, `blob` and `fingerprint` are
    those of the masked payload.
    """

    blob: Blob
    fingerprint: Digest
    parent: Digest
    spec_digest: Digest
    key_generation: Unsigned
    protection: WrappedKey | MaskedProtection

    @property
    def wrapped_key(self) -> bytes:
        return self.protection if isinstance(self.protection, bytes) else self.protection.wrapped_key

    @property
    def masking(self) -> Masking | None:
        return None if isinstance(self.protection, bytes) else self.protection.masking

    @property
    def key_group(self) -> Group:
        return "models" if self.masking else "updates"

    @property
    def adapter_fingerprint(self) -> bytes:
        """The fingerprint of the unmasked payload. That of a masked update is only its sender's claim."""
        return self.masking.adapter_fingerprint if self.masking else self.fingerprint

    @property
    def key_context(self) -> bytes:
        """What its sender's content key derives from. A salt, unlike a fingerprint, precedes the masking."""
        return self.masking.salt if self.masking else self.fingerprint

    @property
    def inspection_claim(self) -> tuple[RoundId, str, bytes, Masking | None]:
        """What an inspector signs. It omits the encryption, which a retry may change."""
        return self.round_id, self.member, self.fingerprint, self.masking

    @property
    def round_id(self) -> RoundId:
        return self.blob.header.round_id

    @property
    def task(self) -> str:
        return self.blob.header.task

    @property
    def round_number(self) -> int:
        return self.blob.header.round_number

    @property
    def member(self) -> str:
        return self.blob.header.member


class SignedStatement(Struct, frozen=True, tag="statement"):
    """An upload authorization: a submit key's signature that lets storage nodes take an update's shards.

    Only inspectors read a masked update's attempt and projection. Other recipients may get zeros instead.
    """

    statement: Statement
    signature: Signature

    def get_signed_value(self) -> tuple[Tag, object]:
        return Tag.STATEMENT, self.statement


class CertificationRequest(SignedStatement, frozen=True, tag="certification_request"):
    """A submit key's signature that lets the ledger certify the update on `holders`, in shard order.

    `reference` is the sender's claim about the update's origin, such as the id of a data set or a consent.
    """

    holders: Annotated[tuple[Unsigned, ...], Meta(max_length=MAX_SHARD_COUNT)]
    reference: Annotated[str, Meta(max_length=MAX_REFERENCE_BYTES)] = ""

    def get_signed_value(self) -> tuple[Tag, object]:
        return Tag.CERTIFICATION, (self.statement, self.holders, self.reference)


class ComparedRequest(CertificationRequest, frozen=True, tag="compared_request"):
    """A request whose sender has compared the update with its own on the same parent in other tasks.

    `compared_index` is the ledger index of the latest of those. Only version 3 needs it.
    """

    compared_index: Unsigned = 0

    def get_signed_value(self) -> tuple[Tag, object]:
        return Tag.CERTIFICATION, (self.statement, self.holders, self.reference, self.compared_index)


def sign_statement(
    key: SigningKey,
    consortium_id: bytes,
    statement: Statement,
    holders: tuple[int, ...] | None = None,
    reference: str = "",
) -> SignedStatement:
    """Return an upload authorization or, with `holders`, a certification request."""
    if holders is None:
        return SignedStatement(statement, key.sign(Tag.STATEMENT, consortium_id, statement))
    signature = key.sign(Tag.CERTIFICATION, consortium_id, (statement, holders, reference))
    return CertificationRequest(statement, signature, holders, reference)


class ManifestInput(Struct, frozen=True):
    member: Name
    fingerprint: Digest
    weight: Unsigned
    clip_factor: Annotated[float, Meta(ge=0, le=1)]


class Exclusion(Struct, frozen=True):
    member: Name
    reason: ExclusionReason


class StoredModel(Struct, frozen=True):
    """The fingerprint and the blob of a round's model.

    The content key derives from generation `key_generation` of the `models` secret.
    """

    fingerprint: Digest
    blob: Blob
    key_generation: Unsigned


class MaskedMethod(Struct, frozen=True):
    rule: Rule
    norms: RoundNorms


class Manifest(RoundScoped, frozen=True):
    """The outcome of a round. Both lists are sorted by member; `model` is None with too few inputs.

    `method` is only the rule in a plaintext round.
    """

    parent: Digest | None
    method: Rule | MaskedMethod
    inputs: Annotated[tuple[ManifestInput, ...], Meta(max_length=MAX_MEMBER_COUNT)]
    excluded: Annotated[tuple[Exclusion, ...], Meta(max_length=MAX_MEMBER_COUNT)]
    model: StoredModel | None

    @property
    def rule(self) -> Rule:
        return self.method if isinstance(self.method, str) else self.method.rule

    @property
    def norms(self) -> RoundNorms | None:
        return None if isinstance(self.method, str) else self.method.norms

    @property
    def privacy(self) -> Privacy:
        return "masked" if self.norms else "plaintext"

    @property
    def unreadable_members(self) -> tuple[str, ...]:
        """The exclusion records that this outcome assumes."""
        return tuple(item.member for item in self.excluded if item.reason == "unreadable")


class PartitionClaim(Struct, frozen=True):
    """What an aggregator attests: the model's hash table has rows with `rows_hash` for these slices.

    The other fields determine those rows. `decision` is a DECISION digest.
    """

    header: BlobHeader
    key_generation: Unsigned
    decision: Digest
    first_slice: Unsigned
    end_slice: Unsigned
    rows_hash: Digest


class MemberSignature(Struct, frozen=True):
    """A signature by a key of `member`; the context says which key."""

    member: Name
    signature: Signature


MemberSignatures: TypeAlias = Annotated[tuple[MemberSignature, ...], Meta(max_length=MAX_MEMBER_COUNT)]


class AttestedManifest(Struct, frozen=True, tag="manifest"):
    """A manifest with the aggregators' signatures.

    `attestations` are aggregators' ATTESTATION signatures of `manifest`, sorted by member.
    """

    manifest: Manifest
    attestations: MemberSignatures


class PublishedManifest(AttestedManifest, frozen=True, tag="published_manifest"):
    """An attested manifest with a model. An attester, `publisher`, signs (blob, holders) as MODEL_HOLDERS."""

    publisher: MemberSignature


class ApprovedManifest(PublishedManifest, frozen=True, tag="approved_manifest"):
    """A published manifest whose holders include substitutes; see `ledger.storage.model_holders`.

    `approvals` are the first committee's SUBSTITUTE_HOLDERS signatures of (round_id, substitute count).
    """

    approvals: MemberSignatures


class ValidatorSignatures(Struct, frozen=True):
    """Several validators' signatures of one value.

    `signers` are strictly increasing validator indexes, one for each of `signatures`.
    """

    signers: Annotated[tuple[Unsigned, ...], Meta(max_length=MAX_MEMBER_COUNT)]
    signatures: Annotated[tuple[Signature, ...], Meta(max_length=MAX_MEMBER_COUNT)]

    @classmethod
    def from_mapping(cls, signatures: dict[int, bytes]) -> "ValidatorSignatures":
        signers = tuple(sorted(signatures))
        return cls(signers, tuple(signatures[signer] for signer in signers))
