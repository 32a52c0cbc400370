"""Offline verification of one record, such as a certificate or a piece of evidence."""

from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from fedvault.audit.anchors import verify_trust_root
from fedvault.audit.bundle import RECORD_MAGIC, RecordFile, read_versioned_file
from fedvault.audit.checks import Check, run_check
from fedvault.audit.record_descriptions import describe_record
from fedvault.audit.reports import RecordReport, describe_anchor
from fedvault.audit.retractions import REVOCATION_WARNING, list_warnings, verify_retractions
from fedvault.formats.blocks import EpochProof
from fedvault.formats.encoding import Tag
from fedvault.formats.evaluations import EvaluationRecord
from fedvault.formats.genesis import Genesis
from fedvault.formats.records import Record, get_record_kind, get_record_round, get_record_subject
from fedvault.formats.round_records import (
    AttestationEvidenceRecord,
    EvidenceRecord,
    ModelRecord,
    PartitionEvidenceRecord,
    RevocationRecord,
    UpdateRecord,
)
from fedvault.formats.signatures import is_signature_valid
from fedvault.ledger.proofs import Verifier
from fedvault.ledger.training.retractions import find_erasures, find_revocation_index


def list_submit_signatures(record: Record) -> list[tuple[Tag, object, bytes, bytes | None]]:
    """Return (tag, value, signature, fingerprint) for each part of `record` that a submit key may sign."""
    match record:
        case UpdateRecord(signed=signed):
            statements = [signed]
        case EvidenceRecord(first=first, second=second):
            statements = [first, second]
        case RevocationRecord(revocation=revocation, signature=signature):
            return [(Tag.REVOCATION, revocation, signature, revocation.fingerprint)]
        case EvaluationRecord(evaluation=evaluation, signature=signature):
            return [(Tag.EVALUATION, evaluation, signature, None)]
        case _:
            return []
    return [(*item.get_signed_value(), item.signature, item.statement.fingerprint) for item in statements]


def _list_fingerprints(record: Record) -> list[bytes]:
    match record:
        case ModelRecord():
            model = record.attested.manifest.model
        case AttestationEvidenceRecord():
            model = record.manifest.model
        case _:
            return [fingerprint for *_, fingerprint in list_submit_signatures(record) if fingerprint]
    return [model.fingerprint] if model else []


def _is_signed_by_genesis_key(genesis: Genesis, record: Record, member_name: str | None) -> bool:
    member = genesis.config.members_by_name.get(member_name or "")
    if member is None:
        return False
    key, signed = member.submit_key, [item[:3] for item in list_submit_signatures(record)]
    if isinstance(record, AttestationEvidenceRecord) and member.aggregator:
        key = member.aggregator.endpoint.public_key
        signed = [(Tag.ATTESTATION, record.manifest, record.attestation.signature)]
    if isinstance(record, PartitionEvidenceRecord) and member.aggregator:
        key, claim = member.aggregator.endpoint.public_key, replace(record.claim, rows_hash=record.wrong_hash)
        signed = [(Tag.PARTITION, claim, record.attestation.signature)]
    return bool(signed) and all(
        key and is_signature_valid(key, tag, genesis.consortium_id, value, signature)
        for tag, value, signature in signed
    )


def verify_record_file(path: Path, genesis: Genesis, trusted_epochs: Sequence[EpochProof]) -> RecordReport:
    """Check that a validator quorum committed the record in `path`; raise CheckError otherwise."""
    file = read_versioned_file(path, RECORD_MAGIC, RecordFile)
    proof = file.proof
    verify_trust_root(genesis, file.consortium_id, proof.anchor, trusted_epochs)
    with run_check(Check.INCLUSION):
        Verifier(genesis).verify_record(proof)
    (task, round_number), member = get_record_round(proof.record), get_record_subject(proof.record)[1]
    record, retractions, revoked_index, erasure = proof.record, file.retractions, None, None
    manifest = record.attested.manifest if isinstance(record, ModelRecord) else None
    manifests = {manifest.round_id: manifest} if manifest else {}
    get_ancestry = verify_retractions(genesis, proof.anchor, retractions, proof.ledger_index + 1, manifests)
    if retractions and isinstance(record, UpdateRecord):
        statement = record.signed.statement
        erasure = find_erasures(retractions.revocations, statement.round_id).get(statement.member)
        revoked_index = find_revocation_index(
            retractions.revocations, statement.member, statement.fingerprint
        )
    ancestry = get_ancestry(manifest.round_id) if manifest and manifest.model else None
    return RecordReport(
        record_kind=get_record_kind(proof.record),
        task=task,
        round=round_number,
        member=member,
        fingerprints=[fingerprint.hex() for fingerprint in _list_fingerprints(proof.record)],
        ledger_index=proof.ledger_index,
        signed_by_genesis_key=_is_signed_by_genesis_key(genesis, proof.record, member),
        revoked_index=revoked_index,
        rolled_back_index=ancestry.rolled_back_index if ancestry else None,
        erased_index=erasure.ledger_index if erasure else None,
        details=describe_record(record),
        disputes=list(ancestry.disputes if ancestry else ()),
        ancestry=ancestry,
        warnings=[REVOCATION_WARNING] * (revoked_index is not None) + list_warnings(retractions, [ancestry]),
        anchor=describe_anchor(genesis, proof.anchor, retractions is not None),
    )
