"""An export's verdict has all that its anchor says about a model's ancestry, and names what is unknown."""

import pytest
from msgspec.structs import replace

from fedvault.audit.checks import CheckError
from fedvault.audit.verify import verify_export
from fedvault.cli.audit_text import format_report
from fedvault.formats.governance import RollBack
from tests.support.audits import create_audit
from tests.support.bundles import AuditedConsortium, read_ledger_files, write_ledger_files
from tests.support.governance import commit_changes
from tests.support.repair import get_entry


def verify_changed_bundle(consortium, tmp_path, round_number, change_retractions):
    directory = consortium.export_rounds(tmp_path / "changed", round_number)
    proof, blocks = read_ledger_files(directory)
    write_ledger_files(directory, replace(proof, retractions=change_retractions(proof.retractions)), blocks)
    return verify_export(directory, consortium.genesis)


def create_revoked_ancestry(**options):
    """Model 1 leaves out the revoked update of member-00. That of member-01 is revoked in round 2."""
    consortium = AuditedConsortium(**options)
    consortium.revoke(consortium.submit(0))
    update = consortium.submit(1)
    consortium.finish_round()
    consortium.revoke(update)
    consortium.finish_round()
    consortium.finish_round()
    return consortium


@pytest.fixture(scope="module")
def consortium():
    return create_revoked_ancestry()


def test_bundle_and_certificate_show_the_revoked_input_of_an_ancestor(consortium, tmp_path):
    report = verify_export(consortium.export_rounds(tmp_path / "bundle", 3), consortium.genesis)
    (item,) = report.rounds[0].ancestry.revoked_inputs
    assert (item.round_number, item.member, item.is_proven) == (1, "member-01", True)
    path = consortium.export_record(tmp_path / "record", get_entry(consortium.ledger, 3, "").ledger_index)
    for lines in map(list, map(format_report, (report, verify_export(path, consortium.genesis)))):
        assert f"  Warning: {item.describe()}" in lines
        assert lines[-1] == "All checks passed, but an update was revoked."


def test_bundle_shows_the_dispute_of_an_ancestor(tmp_path):
    consortium = AuditedConsortium()
    consortium.finish_round()
    consortium.commit(consortium.ledger, create_audit(consortium, 1, "disputed"))
    consortium.finish_round()
    consortium.finish_round()
    verdicts = [
        list(
            format_report(
                verify_export(consortium.export_rounds(tmp_path / str(number), number), consortium.genesis)
            )
        )[-1]
        for number in (0, 3)
    ]
    assert verdicts == ["All checks passed.", "All checks passed, but an auditor disputes the model."]


@pytest.mark.parametrize(
    "change",
    [
        lambda item: replace(item, revocations=(), model_proofs=()),
        lambda item: replace(item, model_proofs=(replace(item.model_proofs[0], ledger_index=0),)),
    ],
    ids=["omitted-revocation", "false-model-proof"],
)
def test_exporter_cannot_change_the_ancestry(consortium, tmp_path, change):
    with pytest.raises(CheckError, match="retractions"):
        verify_changed_bundle(consortium, tmp_path, 3, change)


def test_omitted_model_proof_hides_no_revocation(consortium, tmp_path):
    report = verify_changed_bundle(consortium, tmp_path, 3, lambda item: replace(item, model_proofs=()))
    inputs = report.rounds[0].ancestry.revoked_inputs
    assert {(item.member, item.is_proven) for item in inputs} == {("member-00", False), ("member-01", False)}


def test_bundle_of_release_0_2_leaves_earlier_revocations_unknown(tmp_path):
    report = verify_changed_bundle(
        create_revoked_ancestry(version=2),
        tmp_path,
        3,
        lambda item: replace(item, revocations=(), model_proofs=()),
    )
    (warning,) = report.warnings
    assert report.matches and warning.startswith("earlier revocations are unknown")


@pytest.mark.parametrize("round_number", [1, 3], ids=["version-1-round", "later-round"])
def test_export_of_an_upgraded_consortium_cannot_pass_as_one_of_release_0_1(tmp_path, round_number):
    consortium = AuditedConsortium(version=1)
    consortium.finish_round()
    (warning,) = verify_export(consortium.export_rounds(tmp_path / "old", 1), consortium.genesis).warnings
    assert warning.startswith("later revocations and rollbacks are unknown")
    consortium.upgrade_ledger()
    consortium.finish_round()
    commit_changes(consortium, consortium.ledger, RollBack(0, consortium.genesis.model_fingerprint))
    with pytest.raises(CheckError, match="lacks the state of its anchor"):
        verify_changed_bundle(consortium, tmp_path, round_number, lambda item: None)
