"""The whole ledger and single records, verified from the genesis alone."""

import pytest
from msgspec.structs import replace

from fedvault.audit.checks import Check, CheckError
from fedvault.audit.verify import verify_export
from fedvault.audit.writer import extract_peaks
from fedvault.formats import merkle
from fedvault.formats.encoding import Tag
from fedvault.formats.round_records import (
    AbsenceRecord,
    DecisionRecord,
    EvidenceRecord,
    PartitionEvidenceRecord,
)
from fedvault.formats.statements import PartitionClaim
from tests.support.blocks import build_unchecked_block
from tests.support.bundles import AuditedConsortium
from tests.support.consortium import create_digest


def commit_unchecked(consortium, record):
    """Commit `record` as a lying quorum would: without checking its signatures."""
    ledger, head = consortium.ledger, consortium.head
    snapshot = build_unchecked_block(ledger, head, head.state.epoch, head.header.view + 1, record)
    ledger.commit(snapshot, consortium.create_commit_proof(snapshot.header))


def commit_evidence(consortium, member):
    first, second = (consortium.create_update(consortium.head, member, variant).signed for variant in (0, 1))
    consortium.commit(consortium.ledger, EvidenceRecord(first, second))
    return [signed.statement.fingerprint.hex() for signed in (first, second)]


def test_whole_ledger_is_verified(tmp_path):
    consortium = AuditedConsortium()
    update = consortium.submit(0)
    consortium.finish_round()
    consortium.revoke(update)
    commit_evidence(consortium, "member-01")
    report = verify_export(consortium.export_ledger(tmp_path / "ledger"), consortium.genesis)
    assert report.record_counts == {
        "close": 1,
        "decision": 2,
        "evidence": 1,
        "model": 2,
        "revocation": 1,
        "update": 4,
    }
    assert (report.block_count, report.ended_round_count, report.epoch_count) == (9, 2, 1)
    assert report.anchor.digest == consortium.head.digest.hex()


def test_committed_forged_update_is_rejected(tmp_path):
    consortium = AuditedConsortium()
    consortium.finish_round()
    fingerprint = consortium.add_payload(consortium.create_payload())
    update = consortium.create_update(consortium.head, "member-00", fingerprint=fingerprint)
    commit_unchecked(consortium, replace(update, signed=replace(update.signed, signature=bytes(64))))
    forged_height = consortium.head.header.height
    consortium.finish_round()
    for export in (consortium.export_ledger, lambda path: consortium.export_rounds(path, 2)):
        with pytest.raises(
            CheckError, match=f"height {forged_height} is invalid.*lacks the signature"
        ) as caught:
            verify_export(export(tmp_path / str(id(export))), consortium.genesis)
        assert caught.value.check == Check.RULES


def test_committed_state_that_does_not_follow_from_the_records_is_rejected(tmp_path):
    consortium = AuditedConsortium()
    snapshot = consortium.ledger.build_block(consortium.head, 0, 2, ())
    snapshot.block = replace(snapshot.block, header=replace(snapshot.header, state_digest=create_digest("x")))
    consortium.ledger.commit(snapshot, consortium.create_commit_proof(snapshot.header))
    with pytest.raises(CheckError, match=r"check 6 \(rules\).*does not match its parent and records"):
        verify_export(consortium.export_ledger(tmp_path / "ledger"), consortium.genesis)


def test_committed_replay_of_an_earlier_round_is_rejected_with_the_whole_history(tmp_path):
    consortium = AuditedConsortium()
    fingerprint = consortium.submit(0).signed.statement.fingerprint
    consortium.finish_round()
    values = consortium.ledger.store.values
    for table in (b"f", b"F"):
        del values[next(key for key in values if key.startswith(table + fingerprint))]
    consortium.submit(0, consortium.payloads[fingerprint])
    with pytest.raises(CheckError, match=r"check 6 \(rules\).*is a replay"):
        verify_export(consortium.export_ledger(tmp_path / "ledger"), consortium.genesis)


def test_certificate_is_one_small_file(tmp_path):
    consortium = AuditedConsortium(40)
    statement = consortium.submit(7).signed.statement
    consortium.finish_round()
    path = consortium.export_record(tmp_path / "certificate", 2)
    report = verify_export(path, consortium.genesis)
    assert (report.record_kind, report.round, report.member, report.ledger_index) == (
        "update",
        1,
        "member-07",
        2,
    )
    assert (report.fingerprints, report.signed_by_genesis_key) == ([statement.fingerprint.hex()], True)
    assert path.stat().st_size < 4096
    with pytest.raises(CheckError, match="consortium"):
        verify_export(path, AuditedConsortium(40, name="other").genesis)


def test_evidence_names_both_fingerprints(tmp_path):
    consortium = AuditedConsortium()
    fingerprints = commit_evidence(consortium, "member-02")
    report = verify_export(consortium.export_record(tmp_path / "evidence", 2), consortium.genesis)
    assert (report.record_kind, report.member, report.fingerprints) == ("evidence", "member-02", fingerprints)
    assert report.signed_by_genesis_key


def test_evidence_that_a_quorum_forged_is_not_attributed_to_the_genesis_key(tmp_path):
    consortium = AuditedConsortium()
    first, second = (
        consortium.create_update(consortium.head, "member-02", variant).signed for variant in (0, 1)
    )
    commit_unchecked(consortium, EvidenceRecord(first, replace(second, signature=bytes(64))))
    report = verify_export(consortium.export_record(tmp_path / "evidence", 2), consortium.genesis)
    assert not report.signed_by_genesis_key


def test_absence_decision_and_partition_evidence_verify_alone_and_in_bundles(tmp_path):
    consortium = AuditedConsortium()
    for index in range(4):
        consortium.submit(index)
    consortium.close()
    head, manifest = consortium.head, consortium.aggregate()
    decision, member = replace(manifest, model=None), head.config.aggregators[-1]
    claim = PartitionClaim(
        manifest.model.blob.header, 0, create_digest("decision"), 0, 1, create_digest("rows")
    )
    (attestation,) = consortium.sign_as_aggregators(
        head, Tag.PARTITION, replace(claim, rows_hash=bytes(32)), [member]
    )
    consortium.commit(
        consortium.ledger,
        AbsenceRecord(
            1, member, consortium.sign_quorum(head.config.validator_keys, Tag.ABSENCE, (0, 1, member))
        ),
        DecisionRecord(decision, consortium.sign_as_aggregators(head, Tag.DECISION, decision)),
        PartitionEvidenceRecord(
            claim, consortium.sign_as_aggregators(head, Tag.PARTITION, claim), bytes(32), attestation
        ),
    )
    paths = [
        consortium.export_record(tmp_path / str(index), head.state.record_count + index) for index in range(3)
    ]
    reports = [verify_export(path, consortium.genesis) for path in paths]
    assert [(item.record_kind, item.round, item.member, item.signed_by_genesis_key) for item in reports] == [
        ("absence", 1, member, False),
        ("decision", 1, None, False),
        ("partition_evidence", 1, member, True),
    ]
    consortium.certify(manifest)
    for path in (
        consortium.export_ledger(tmp_path / "ledger"),
        consortium.export_rounds(tmp_path / "round", 1),
    ):
        assert verify_export(path, consortium.genesis).matches


def test_history_peaks_follow_from_a_path_in_any_later_tree():
    get_node = merkle.create_node_getter([create_digest(index) for index in range(70)])
    for leaf_count in range(1, 71):
        for leaf_index in range(leaf_count):
            path = merkle.create_path(get_node, leaf_index, leaf_count)
            assert list(extract_peaks(leaf_index, leaf_count, path)) == merkle.get_peaks(
                get_node, 0, leaf_index
            )
