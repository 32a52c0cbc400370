"""Rules for evidence: signed proof that a member or an aggregator misbehaved."""

from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.config import Member
from fedvault.formats.encoding import Tag, compute_digest
from fedvault.formats.round_records import AttestationEvidenceRecord, EvidenceRecord
from fedvault.formats.state import EvidenceEntry
from fedvault.ledger.tables import Table, build_key
from fedvault.ledger.transition import Transition, find_config


def _get_member_versions(transition: Transition, round_number: int, name: str) -> list[Member]:
    """Return the member as it is now and as it was when the round opened: either's keys may have signed."""
    round_state = transition.find_round(round_number)
    if round_state is None:
        raise RefusedError(f"round {round_number} is not open yet", "round_not_open")
    configs = [transition.config, find_config(transition.tables, round_state.config_digest)]
    return [config.members_by_name[name] for config in configs if config and name in config.members_by_name]


def _put_evidence(transition: Transition, entry: EvidenceEntry) -> None:
    transition.claim_unique(entry.round_number, f"{entry.kind}/{entry.member}")
    transition.tables.put(build_key(Table.EVIDENCE, entry.ledger_index), entry)


def apply_evidence(transition: Transition, record: EvidenceRecord) -> None:
    if not transition.has_history:
        return
    first, second = record.first.statement, record.second.statement
    if (first.round_number, first.member) != (second.round_number, second.member):
        raise InvalidInputError("the statements are for different rounds or members")
    if first.fingerprint == second.fingerprint:
        raise InvalidInputError("the statements have the same fingerprint")
    keys = [
        member.submit_key for member in _get_member_versions(transition, first.round_number, first.member)
    ]
    for signed in (record.first, record.second):
        transition.check_signature(keys, Tag.STATEMENT, signed.statement, signed.signature)
    entry = EvidenceEntry("conflicting_updates", first.member, first.round_number, transition.ledger_index)
    _put_evidence(transition, entry)


def apply_attestation_evidence(transition: Transition, record: AttestationEvidenceRecord) -> None:
    if not transition.has_history:
        return
    manifest, name = record.manifest, record.attestation.member
    key = build_key(Table.MANIFEST, manifest.round_number)
    certified = transition.tables.get(key, tuple[bytes, tuple[str, ...]])
    if certified is None:
        raise RefusedError(f"round {manifest.round_number} has no certified manifest", "not_found")
    if (
        certified[0] == compute_digest(Tag.ATTESTATION, manifest)
        or certified[1] != manifest.unreadable_members
    ):
        raise InvalidInputError("the attestation does not contradict the certified manifest")
    versions = _get_member_versions(transition, manifest.round_number, name)
    keys = [member.aggregator.endpoint.public_key for member in versions if member.aggregator]
    transition.check_signature(keys, Tag.ATTESTATION, manifest, record.attestation.signature)
    entry = EvidenceEntry("conflicting_attestation", name, manifest.round_number, transition.ledger_index)
    _put_evidence(transition, entry)
