"""Version 1 evidence: any two signed statements count, also under the keys that the round opened with."""

from fedvault.formats.config import Member
from fedvault.formats.round_records import AttestationEvidenceRecord, EvidenceRecord
from fedvault.ledger.evidence import record_conflict, record_wrong_attestation
from fedvault.ledger.transition import Transition, find_config


def _list_signers(transition: Transition, round_number: int, name: str) -> list[Member]:
    round_state = transition.find_round(round_number)
    configs = [transition.config, round_state and find_config(transition.tables, round_state.config_digest)]
    return [config.members_by_name[name] for config in configs if config and name in config.members_by_name]


def apply_evidence(transition: Transition, record: EvidenceRecord) -> None:
    statement = record.first.statement
    record_conflict(transition, record, _list_signers(transition, statement.round_number, statement.member))


def apply_attestation_evidence(transition: Transition, record: AttestationEvidenceRecord) -> None:
    signers = _list_signers(transition, record.manifest.round_number, record.attestation.member)
    record_wrong_attestation(transition, record, signers)
