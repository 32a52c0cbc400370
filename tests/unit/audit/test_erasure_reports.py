"""The rules for erasure and annulment, and what exports then show."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedvault.audit.bundle import get_payload_name
from fedvault.audit.checks import Check, CheckError
from fedvault.audit.verify import verify_export
from fedvault.cli.audit_text import format_report
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.governance import AnnulRevocation, EraseUpdate, RollBack
from fedvault.formats.storage_requests import BlobName, ScanBlobs
from fedvault.ledger.chain import Ledger
from fedvault.ledger.storage.health import scan_blobs
from fedvault.ledger.training.retractions import get_annulment_prefix
from tests.support import independent_verifier
from tests.support.bundles import AuditedConsortium, export_bundle, read_ledger_files, write_ledger_files
from tests.support.erasures import list_erasures
from tests.support.governance import commit_changes, create_proposal
from tests.support.memory_store import MemoryStore
from tests.support.repair import create_move, create_relocation_record, create_state_record, get_entry
from tests.unit.ledger.support import MEMBER, get_outcome


def create_consortium(**options):
    consortium = AuditedConsortium(has_initial_model=False, **options)
    consortium.genesis = replace(consortium.genesis, allows_erasure=True)
    consortium.consortium_id = consortium.genesis.consortium_id
    consortium.ledger = Ledger(consortium.genesis, MemoryStore())
    consortium.certify_initial_model(consortium.initial_model)
    return consortium


def create_erasure(consortium, round_number=1, member=MEMBER):
    entry = get_entry(consortium.ledger, round_number, member)
    return EraseUpdate(entry.blob, entry.fingerprint)


def create_annulment(update):
    statement = update.signed.statement
    return AnnulRevocation(statement.round_number, statement.member, statement.fingerprint)


def get_proposal_outcome(consortium, *changes):
    return get_outcome(consortium.ledger, create_proposal(consortium, consortium.head, *changes))


def verify_rounds(consortium, directory, *rounds):
    return verify_export(consortium.export_rounds(directory, *rounds), consortium.genesis)


def test_nothing_is_erased_unless_the_genesis_allows_it():
    consortium = AuditedConsortium()
    consortium.finish_round()
    assert get_proposal_outcome(consortium, create_erasure(consortium)) == "unauthorized"


def test_erasure_names_exactly_one_certified_update():
    consortium = create_consortium()
    consortium.finish_round()
    erasure, other = create_erasure(consortium), create_erasure(consortium, member="member-01")
    changes = [
        erasure,
        create_erasure(consortium, member=MODEL_MEMBER),
        replace(erasure, fingerprint=other.fingerprint),
        replace(erasure, blob=replace(erasure.blob, shard_root=other.blob.shard_root)),
        replace(erasure, blob=replace(erasure.blob, header=replace(erasure.blob.header, round_id=9))),
    ]
    further = list_erasures(consortium.ledger, 1, MEMBER)[1:]
    outcomes = [get_proposal_outcome(consortium, change, *further) for change in changes]
    assert outcomes == ["valid", "unauthorized", "not_found", "not_found", "not_found"]


@pytest.mark.parametrize("phase", ["open", "closed", "decided"])
def test_update_of_an_unfinished_round_is_erased_only_with_a_rollback(phase):
    consortium = create_consortium()
    for member_index in range(3):
        consortium.submit(member_index)
    if phase != "open":
        consortium.close()
    if phase == "decided":
        consortium.commit(consortium.ledger, consortium.create_decision(consortium.head))
    erasure = create_erasure(consortium)
    assert get_proposal_outcome(consortium, erasure) == "unauthorized"
    erasures = list_erasures(consortium.ledger, 1, MEMBER)
    commit_changes(
        consortium, consortium.ledger, *erasures, RollBack(0, consortium.genesis.model_fingerprint)
    )
    assert get_entry(consortium.ledger, 1, MEMBER).is_erased
    repeated = consortium.create_update(consortium.head, MEMBER, fingerprint=erasure.fingerprint)
    assert get_outcome(consortium.ledger, repeated) == "replay"


def test_erased_blob_is_neither_counted_nor_relocated():
    consortium = create_consortium()
    consortium.finish_round()
    ledger, entry = consortium.ledger, get_entry(consortium.ledger, 1, MEMBER)
    consortium.commit(ledger, create_state_record(consortium, ledger.head, entry.holders[0], "lost"))
    move = create_move(consortium, ledger.head, entry, 0, entry.holders[0] ^ 1)
    relocation = create_relocation_record(consortium, ledger.head, entry, move)
    assert get_outcome(ledger, relocation) == "valid"
    request = ScanBlobs(first=BlobName(0, ""), unavailable_nodes=(), damaged=(), min_height=0)
    before = scan_blobs(ledger.store, ledger.head.config, request)
    erasures = list_erasures(ledger, 1, MEMBER)
    degraded_count = sum(
        entry.holders[0] in get_entry(ledger, 1, item.blob.header.member).holders for item in erasures
    )
    commit_changes(consortium, ledger, *erasures)
    after = scan_blobs(ledger.store, ledger.head.config, request)
    assert (after.blob_count, after.degraded_count) == (
        before.blob_count - len(erasures),
        before.degraded_count - degraded_count,
    )
    assert get_outcome(ledger, relocation) == "replay"


@pytest.mark.parametrize(
    ("rule", "expected"),
    [
        ("clipped_mean", ["the inputs' validity", "the clip factors", "the model"]),
        ("mean", ["the inputs' validity", "the model"]),
        ("trimmed_mean", ["the inputs' validity", "the model"]),
    ],
)
def test_bundle_says_what_an_erased_input_leaves_unverified(tmp_path, capsys, rule, expected):
    consortium = create_consortium(rule=rule, version=2)
    consortium.submit(0, consortium.create_payload(scale=30))
    consortium.finish_round()
    consortium.finish_round()
    erasure = create_erasure(consortium)
    ledger_index = commit_changes(consortium, consortium.ledger, erasure).state.record_count - 1
    consortium.upgrade_ledger()
    del consortium.payloads[erasure.fingerprint]
    directory, genesis_path = export_bundle(consortium, tmp_path, 1, 2)
    report = verify_export(directory, consortium.genesis)
    assert (report.matches, [item.outcome for item in report.rounds]) == (None, ["erased_input", "model"])
    (item,) = report.rounds[0].erased
    assert (item.member, item.ledger_index, item.reason, item.unverified) == (
        MEMBER,
        ledger_index,
        "test",
        expected,
    )
    assert [item.norm is None for item in report.rounds[0].inputs] == [True] * 4
    models = {report.rounds[0].parent, *(item.fingerprint for item in report.rounds)}
    later_inputs = {item.fingerprint for item in report.rounds[1].inputs}
    assert {path.stem for path in directory.rglob("*.safetensors")} == models | later_inputs
    text = "\n".join(format_report(report))
    assert "round(s) 1 partly unverified" in text and "All checks passed" not in text
    path = consortium.export_record(
        tmp_path / "certificate", get_entry(consortium.ledger, 1, MEMBER).ledger_index
    )
    assert verify_export(path, consortium.genesis).erased_index == ledger_index
    assert list(independent_verifier.verify_bundle(directory, genesis_path)) == [2]
    assert "round 1 is not reproduced: an input is erased" in capsys.readouterr().err


def test_bundle_of_release_0_2_with_the_other_inputs_verifies_but_no_later_one_has_them(tmp_path):
    consortium = create_consortium(version=2)
    _, *others = consortium.finish_round().inputs
    commit_changes(consortium, consortium.ledger, create_erasure(consortium))
    earlier = consortium.export_rounds(tmp_path / "earlier", 1)
    for item in others:
        (path := earlier / get_payload_name(item.fingerprint)).write_bytes(
            consortium.payloads[item.fingerprint]
        )
    (report,) = verify_export(earlier, consortium.genesis).rounds
    assert [item.norm is None for item in report.inputs] == [True, False, False, False]
    path.write_bytes(consortium.create_payload())
    with pytest.raises(CheckError, match="fingerprints"):
        verify_export(earlier, consortium.genesis)

    consortium.upgrade_ledger()
    (report,) = verify_rounds(consortium, tmp_path / "later", 1).rounds
    assert {path.stem for path in tmp_path.glob("later/payloads/*")} == {report.parent, report.fingerprint}


def test_erased_update_is_not_exported_with_another_round_that_certified_it(tmp_path):
    consortium = create_consortium(version=2)
    payload = consortium.create_payload()
    consortium.submit(0, payload)
    consortium.close()
    assert consortium.certify(consortium.aggregate()).model is None
    consortium.submit(0, payload)
    consortium.finish_round()
    commit_changes(consortium, consortium.ledger, create_erasure(consortium, 2))
    consortium.upgrade_ledger()
    (report,) = verify_rounds(consortium, tmp_path / "bundle", 1).rounds
    assert [path.stem for path in tmp_path.glob("bundle/payloads/*")] == [report.parent]


def test_model_is_still_recomputed_without_updates_that_it_did_not_use(tmp_path):
    consortium = create_consortium(min_updates=2)
    consortium.revoke(consortium.submit(0))
    elements = np.full(consortium.layout.element_count, np.nan, np.float32)
    consortium.submit(1, consortium.layout.header + elements.tobytes())
    consortium.finish_round()
    commit_changes(
        consortium, consortium.ledger, *(create_erasure(consortium, 1, f"member-0{n}") for n in (0, 1))
    )
    report = verify_rounds(consortium, tmp_path / "bundle", 1)
    (item,) = report.rounds
    assert (report.matches, item.outcome, item.excluded[0].status) == (True, "model", "erased")
    assert [erasure.unverified for erasure in item.erased] == [[], ["its exclusion as non_finite"]]


def test_erasure_hides_no_false_exclusion_of_another_update(tmp_path):
    consortium = create_consortium()
    for member_index in range(4):
        consortium.submit(member_index)
    consortium.close()
    consortium.certify(consortium.aggregate({"member-01": "non_finite"}))
    commit_changes(consortium, consortium.ledger, *list_erasures(consortium.ledger, 1, MEMBER))
    with pytest.raises(CheckError) as error:
        verify_rounds(consortium, tmp_path / "bundle", 1)
    assert error.value.check == Check.EXCLUSIONS


def test_exporter_cannot_present_a_revocation_as_an_erasure(tmp_path):
    consortium = create_consortium()
    update = consortium.submit(0)
    inputs = consortium.finish_round().inputs
    consortium.revoke(update)
    directory = consortium.export_rounds(tmp_path / "bundle", 1)
    for item in inputs:
        (directory / get_payload_name(item.fingerprint)).unlink()
    proof, blocks = read_ledger_files(directory)
    forged = (replace(proof.retractions.revocations[0], kind="erasure"),)
    write_ledger_files(
        directory, replace(proof, retractions=replace(proof.retractions, revocations=forged)), blocks
    )
    with pytest.raises(CheckError) as error:
        verify_export(directory, consortium.genesis)
    assert error.value.check == Check.RETRACTIONS


@pytest.mark.parametrize("is_round_ended", [True, False])
def test_annulled_revocation_marks_nothing_until_the_member_revokes_again(tmp_path, is_round_ended):
    consortium = create_consortium()
    updates = [consortium.submit(member_index) for member_index in range(4)]
    consortium.close()
    if not is_round_ended:
        consortium.revoke(updates[0])
    consortium.certify(consortium.aggregate())
    if is_round_ended:
        consortium.revoke(updates[0])
    (revocation,) = verify_rounds(consortium, tmp_path / "revoked", 1).rounds[0].revoked
    assert (revocation.member, revocation.before_close, revocation.reason) == (MEMBER, False, "test")
    commit_changes(consortium, consortium.ledger, create_annulment(updates[0]))
    assert verify_rounds(consortium, tmp_path / "annulled", 1).rounds[0].revoked == []
    ledger_index = consortium.head.state.record_count
    reason = get_annulment_prefix(ledger_index - 1)
    consortium.commit(consortium.ledger, consortium.create_revocation(consortium.head, updates[0], reason))
    consortium.finish_round()
    report = verify_rounds(consortium, tmp_path / "again", 1, 2)
    assert [item.ledger_index for item in report.rounds[0].revoked] == [ledger_index]


def test_annulled_revocation_cannot_be_replayed():
    consortium = create_consortium()
    updates = [consortium.submit(member_index) for member_index in range(4)]
    consortium.finish_round()
    revocations = [consortium.create_revocation(consortium.head, updates[0])]
    for _ in range(2):
        consortium.commit(consortium.ledger, revocations[-1])
        commit_changes(consortium, consortium.ledger, create_annulment(updates[0]))
        assert {get_outcome(consortium.ledger, record) for record in revocations} == {"replay"}
        reason = get_annulment_prefix(consortium.head.state.record_count - 1) + "test"
        revocations.append(consortium.create_revocation(consortium.head, updates[0], reason))


def test_only_a_revocation_after_the_close_of_a_stored_update_is_annulled():
    consortium = create_consortium(member_count=7)
    updates = {f"member-{index:02}": consortium.submit(index) for index in range(7)}
    consortium.revoke(left_out := updates.pop(MEMBER))
    consortium.finish_round()
    erasures = list_erasures(consortium.ledger, 1, "member-01")
    commit_changes(consortium, consortium.ledger, *erasures)
    erased, *_ = (updates.pop(item.blob.header.member) for item in erasures)
    revoked, unrevoked, *_ = updates.values()
    consortium.revoke(revoked)
    annulments = map(create_annulment, (left_out, erased, revoked, unrevoked))
    outcomes = [get_proposal_outcome(consortium, annulment) for annulment in annulments]
    assert outcomes == ["unauthorized", "erased", "valid", "not_found"]
