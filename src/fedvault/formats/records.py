"""The union of all ledger records."""

import re
from functools import cache
from typing import TypeAlias, get_args

from fedvault.formats.audits import AuditRecord
from fedvault.formats.encoding import Tag, compute_digest
from fedvault.formats.evaluations import EvaluationRecord, EvaluationWithdrawalRecord
from fedvault.formats.governance import GovernanceRecord
from fedvault.formats.key_records import KeyConfirmationRecord, KeyGenerationRecord, SecretSharesRecord
from fedvault.formats.repair import (
    EmptyStartRecord,
    ExpiringNodeLossRecord,
    NodeLossRecord,
    NodeStateRecord,
    OwnNodeStateRecord,
    RelocationRecord,
    ShardLossRecord,
    TimedNodeLossRecord,
)
from fedvault.formats.round_ids import RoundId, split_round_id
from fedvault.formats.round_records import (
    AbsenceRecord,
    AttestationEvidenceRecord,
    CloseRecord,
    DecisionRecord,
    EvidenceRecord,
    ExclusionRecord,
    FailureRecord,
    KeyedEvidenceRecord,
    LogLossRecord,
    MaskedModelRecord,
    MaskedUpdateRecord,
    ModelRecord,
    OverdueRecord,
    PartitionEvidenceRecord,
    RestartRecord,
    RevocationRecord,
    TickRecord,
    TimedCloseRecord,
    UpdateRecord,
)
from fedvault.formats.v1 import UpgradeRecord, Version1Record
from fedvault.formats.v2 import Version2Record, Version3UpgradeRecord
from fedvault.formats.v3 import Version3Record, Version4UpgradeRecord

Record: TypeAlias = (
    UpdateRecord
    | MaskedUpdateRecord
    | RevocationRecord
    | CloseRecord
    | TimedCloseRecord
    | ExclusionRecord
    | AbsenceRecord
    | OverdueRecord
    | DecisionRecord
    | ModelRecord
    | MaskedModelRecord
    | FailureRecord
    | EvidenceRecord
    | KeyedEvidenceRecord
    | AttestationEvidenceRecord
    | PartitionEvidenceRecord
    | TickRecord
    | EvaluationRecord
    | EvaluationWithdrawalRecord
    | AuditRecord
    | RestartRecord
    | LogLossRecord
    | NodeStateRecord
    | NodeLossRecord
    | TimedNodeLossRecord
    | ExpiringNodeLossRecord
    | OwnNodeStateRecord
    | EmptyStartRecord
    | RelocationRecord
    | ShardLossRecord
    | GovernanceRecord
    | KeyGenerationRecord
    | SecretSharesRecord
    | KeyConfirmationRecord
    | Version1Record
    | Version2Record
    | Version3Record
)
UPGRADE_TYPES = (UpgradeRecord, Version3UpgradeRecord, Version4UpgradeRecord)


@cache
def _get_type_kind(record_type: type[Record]) -> str:
    return re.sub("^(expiring|keyed|masked|timed)_", "", str(record_type.__struct_config__.tag))


RECORD_KINDS = sorted(set(map(_get_type_kind, get_args(Record))))


def compute_record_digest(record: Record) -> bytes:
    return compute_digest(Tag.RECORD, record)


def get_record_kind(record: Record) -> str:
    """Return the record's tag, without the prefix of a record that extends another."""
    return _get_type_kind(type(record))


def get_record_subject(record: Record) -> tuple[RoundId | None, str | None]:
    """Return the round and the member that `record` concerns, where it has them."""
    match record:
        case UpdateRecord(signed=signed) | EvidenceRecord(first=signed):
            return signed.statement.round_id, signed.statement.member
        case RevocationRecord():
            return record.revocation.round_id, record.revocation.member
        case ModelRecord():
            return record.attested.manifest.round_id, None
        case AttestationEvidenceRecord():
            return record.manifest.round_id, record.attestation.member
    return getattr(record, "round_id", None), getattr(record, "member", None)


def get_record_round(record: Record) -> tuple[str, int] | tuple[None, None]:
    """Return the task and the number of the round that `record` concerns."""
    round_id = get_record_subject(record)[0]
    return (None, None) if round_id is None else split_round_id(round_id)
