"""Version 1 evidence: any two signed statements count, also under the keys that the round opened with."""

from fedvault.formats.round_records import AttestationEvidenceRecord, EvidenceRecord
from fedvault.ledger.config_rows import find_config
from fedvault.ledger.training.evidence import record_conflict, record_wrong_attestation
from fedvault.ledger.training.round_keys import KeyName, find_signing_key
from fedvault.ledger.transition import Transition


def _list_keys(transition: Transition, round_number: int, name: str, key_name: KeyName) -> list[bytes | None]:
    round_state = transition.find_round(round_number)
    configs = [transition.config, round_state and find_config(transition.tables, round_state.config_digest)]
    return [find_signing_key(config.members_by_name.get(name), key_name) for config in configs if config]


def apply_evidence(transition: Transition, record: EvidenceRecord) -> None:
    statement = record.first.statement
    record_conflict(
        transition, record, _list_keys(transition, statement.round_number, statement.member, "submit")
    )


def apply_attestation_evidence(transition: Transition, record: AttestationEvidenceRecord) -> None:
    keys = _list_keys(transition, record.manifest.round_number, record.attestation.member, "aggregator")
    record_wrong_attestation(transition, record, keys)
