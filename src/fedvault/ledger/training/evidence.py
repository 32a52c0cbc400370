"""Rules for evidence: signed proof that a member or an aggregator misbehaved.

A replaced key may have been stolen, so its signatures count only for the rounds in which it was in force.
"""

from collections import Counter
from collections.abc import Sequence

from msgspec.structs import replace

from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.encoding import Tag, compute_digest
from fedvault.formats.round_ids import RoundId
from fedvault.formats.round_records import (
    AttestationEvidenceRecord,
    EvidenceRecord,
    KeyedEvidenceRecord,
    PartitionEvidenceRecord,
)
from fedvault.formats.signatures import is_signature_valid
from fedvault.formats.state import EvidenceEntry
from fedvault.formats.statements import CertificationRequest, Manifest, SignedStatement
from fedvault.ledger.access.authorization import check_aggregator_signatures
from fedvault.ledger.tables import Table, Tables, build_key
from fedvault.ledger.training.round_keys import MAX_KEYS_PER_ROUND, KeyName, find_signing_key, read_round_keys
from fedvault.ledger.transition import Transition


def _put_evidence(transition: Transition, entry: EvidenceEntry) -> None:
    transition.claim_unique(entry.round_id, f"{entry.kind}/{entry.member}")
    transition.tables.put(build_key(Table.EVIDENCE, entry.ledger_index), entry)


def record_conflict(transition: Transition, record: EvidenceRecord, keys: Sequence[bytes | None]) -> None:
    """`keys` are those of the accused member that count."""
    if not transition.has_history:
        return
    first, second = record.first.statement, record.second.statement
    if (first.round_id, first.member) != (second.round_id, second.member):
        raise InvalidInputError("the statements are for different rounds or members")
    if first.fingerprint == second.fingerprint:
        raise InvalidInputError("the statements have the same fingerprint")
    if first.round_number > transition.get_task(first.task)[0].round.number:
        raise RefusedError(f"round {first.round_id} is not open yet", "round_not_open")
    for signed in (record.first, record.second):
        transition.check_signature(keys, *signed.get_signed_value(), signed.signature)
    entry = EvidenceEntry("conflicting_updates", first.member, first.round_id, transition.ledger_index)
    _put_evidence(transition, entry)


def record_wrong_attestation(
    transition: Transition, record: AttestationEvidenceRecord, keys: Sequence[bytes | None]
) -> None:
    """`keys` are those of the accused member that count."""
    if not transition.has_history:
        return
    manifest, name = record.manifest, record.attestation.member
    key = build_key(Table.MANIFEST, manifest.round_id)
    certified = transition.tables.get(key, tuple[bytes, tuple[str, ...]])
    if certified is None:
        raise RefusedError(f"round {manifest.round_id} has no certified manifest", "not_found")
    if (
        certified[0] == compute_digest(Tag.ATTESTATION, manifest)
        or certified[1] != manifest.unreadable_members
    ):
        raise InvalidInputError("the attestation does not contradict the certified manifest")
    transition.check_signature(keys, Tag.ATTESTATION, manifest, record.attestation.signature)
    entry = EvidenceEntry("conflicting_attestation", name, manifest.round_id, transition.ledger_index)
    _put_evidence(transition, entry)


def _list_accused_keys(
    transition: Transition,
    round_id: RoundId,
    name: str,
    key_name: KeyName,
    max_count: int | None = MAX_KEYS_PER_ROUND,
) -> list[bytes | None]:
    """Return the current key and, unless the round began before version 3, `max_count` of its keys."""
    keys = [find_signing_key(transition.config.members_by_name.get(name), key_name)]
    if (round_config := transition.find_round_config(round_id)) and round_config.version > 2:
        keys.append(find_signing_key(round_config.members_by_name.get(name), key_name))
        keys += read_round_keys(transition.tables, round_id, name, key_name)[:max_count]
    return list(dict.fromkeys(keys))


def apply_evidence(transition: Transition, record: EvidenceRecord) -> None:
    if not all(isinstance(signed, CertificationRequest) for signed in (record.first, record.second)):
        raise InvalidInputError("an upload authorization is no evidence; expected two certification requests")
    statement = record.first.statement
    subject = statement.round_id, statement.member
    if isinstance(record, KeyedEvidenceRecord):
        keys = _list_accused_keys(transition, *subject, "submit", None)
        record_conflict(transition, record, [key for key in record.keys if key in keys])
    else:
        record_conflict(transition, record, _list_accused_keys(transition, *subject, "submit"))


def create_evidence(
    consortium_id: bytes, tables: Tables, first: SignedStatement, second: SignedStatement
) -> EvidenceRecord:
    """Return the record of two conflicting requests. Every validator creates the same one from them."""
    first, second = sorted((first, second), key=lambda signed: signed.statement.fingerprint)
    keys = read_round_keys(tables, first.statement.round_id, first.statement.member, "submit")

    def find_key(signed: SignedStatement) -> bytes | None:
        tag, value = signed.get_signed_value()
        matches = (
            key for key in keys[::-1] if is_signature_valid(key, tag, consortium_id, value, signed.signature)
        )
        return next(matches, None)

    if len(keys) > MAX_KEYS_PER_ROUND and (first_key := find_key(first)) and (second_key := find_key(second)):
        return KeyedEvidenceRecord(first, second, (first_key, second_key))
    return EvidenceRecord(first, second)


def _check_disputed_manifest(transition: Transition, manifest: Manifest) -> None:
    """Bound the record's size, and refuse what a correct aggregator may have attested under another key."""
    round_state = transition.find_round(manifest.round_id)
    if not round_state or not (config := transition.find_round_config(manifest.round_id)):
        return
    names = [item.member for item in manifest.inputs] + [item.member for item in manifest.excluded]
    if Counter(names) - Counter(entry.member for entry in round_state.updates):
        raise InvalidInputError("the manifest repeats a member, or names one without an update in its round")
    generation = config.get_group_key("models").generation
    if config.version == 1 or (manifest.model and manifest.model.key_generation != generation):
        raise InvalidInputError("the attestation is not under the version 2 `models` key of its round")


def apply_attestation_evidence(transition: Transition, record: AttestationEvidenceRecord) -> None:
    _check_disputed_manifest(transition, record.manifest)
    keys = _list_accused_keys(transition, record.manifest.round_id, record.attestation.member, "aggregator")
    record_wrong_attestation(transition, record, keys)


def apply_partition_evidence(transition: Transition, record: PartitionEvidenceRecord) -> None:
    """The witnesses include a correct aggregator, and all correct ones compute the same rows for a claim."""
    if not transition.has_history:
        return
    claim = record.claim
    state, config = transition.get_task(claim.header.task)
    if not state.is_decided(claim.header.round_number):
        raise RefusedError(f"round {record.round_id} has no decision yet", "round_not_open")
    if record.wrong_hash == claim.rows_hash:
        raise InvalidInputError("the attestation does not contradict the witnesses")
    if transition.verify_signatures:
        check_aggregator_signatures(transition.genesis, config, Tag.PARTITION, claim, record.witnesses)
    keys = _list_accused_keys(transition, record.round_id, record.member, "aggregator")
    if transition.config.version == 2 and record.member not in config.active_aggregators:
        keys = []
    wrong_claim = replace(claim, rows_hash=record.wrong_hash)
    transition.check_signature(keys, Tag.PARTITION, wrong_claim, record.attestation.signature)
    entry = EvidenceEntry("conflicting_attestation", record.member, record.round_id, transition.ledger_index)
    _put_evidence(transition, entry)
