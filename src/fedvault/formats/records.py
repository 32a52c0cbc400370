"""The union of all ledger records."""

from typing import TypeAlias

from fedvault.formats.encoding import Tag, compute_digest
from fedvault.formats.governance import GovernanceRecord
from fedvault.formats.key_records import KeyGenerationRecord, SecretSharesRecord
from fedvault.formats.repair import NodeLossRecord, NodeStateRecord, RelocationRecord
from fedvault.formats.round_records import (
    AbsenceRecord,
    AttestationEvidenceRecord,
    CloseRecord,
    DecisionRecord,
    EvidenceRecord,
    ExclusionRecord,
    ModelRecord,
    PartitionEvidenceRecord,
    RestartRecord,
    RevocationRecord,
    UpdateRecord,
)
from fedvault.formats.v1 import Version1Record

Record: TypeAlias = (
    UpdateRecord
    | RevocationRecord
    | CloseRecord
    | ExclusionRecord
    | AbsenceRecord
    | DecisionRecord
    | ModelRecord
    | EvidenceRecord
    | AttestationEvidenceRecord
    | PartitionEvidenceRecord
    | RestartRecord
    | NodeStateRecord
    | NodeLossRecord
    | RelocationRecord
    | GovernanceRecord
    | KeyGenerationRecord
    | SecretSharesRecord
    | Version1Record
)


def compute_record_digest(record: Record) -> bytes:
    return compute_digest(Tag.RECORD, record)


def get_record_kind(record: Record) -> str:
    return str(record.__struct_config__.tag)


def get_record_subject(record: Record) -> tuple[int | None, str | None]:
    """Return the round and the member that `record` concerns, where it has them."""
    match record:
        case UpdateRecord(signed=signed) | EvidenceRecord(first=signed):
            return signed.statement.round_number, signed.statement.member
        case RevocationRecord():
            return record.revocation.round_number, record.revocation.member
        case ModelRecord():
            return record.attested.manifest.round_number, None
        case AttestationEvidenceRecord():
            return record.manifest.round_number, record.attestation.member
    return getattr(record, "round_number", None), getattr(record, "member", None)
