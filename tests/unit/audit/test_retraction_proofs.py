"""An export shows every revocation and rollback up to its anchor."""

import pytest
from msgspec.structs import replace

from fedvault.audit.checks import CheckError
from fedvault.audit.verify import verify_export
from fedvault.formats.governance import RevokeUpdate, RollBack
from tests.support import independent_verifier
from tests.support.bundles import AuditedConsortium, export_bundle, read_ledger_files, write_ledger_files
from tests.support.governance import commit_changes


@pytest.fixture(scope="module")
def consortium():
    """Round 2 revokes two updates of round 1, one of them twice. Round 3 is rolled back to model 1."""
    consortium = AuditedConsortium()
    update = consortium.submit(0)
    manifest = consortium.finish_round()
    consortium.revoke(update)
    changes = [RevokeUpdate(1, item.member, item.fingerprint) for item in manifest.inputs[:2]]
    commit_changes(consortium, consortium.ledger, *changes)
    consortium.finish_round()
    commit_changes(consortium, consortium.ledger, RollBack(1, manifest.model.fingerprint))
    consortium.finish_round()
    return consortium


@pytest.mark.parametrize(("first_round", "last_round"), [(1, 1), (2, 2), (1, 4)])
def test_bundle_shows_the_retractions_within_and_after_its_rounds(
    consortium, tmp_path, first_round, last_round
):
    directory = consortium.export_rounds(tmp_path / "bundle", first_round, last_round)
    for item in verify_export(directory, consortium.genesis).rounds:
        assert [entry.member for entry in item.revoked] == ["member-00", "member-01"] * (item.round == 1)
        assert (item.rolled_back_index is not None) == (item.round == 2)


@pytest.mark.parametrize(
    "omit",
    [
        lambda proof: None,
        lambda proof: replace(proof, revocations=proof.revocations[1:]),
        lambda proof: replace(proof, revocations=proof.revocations[:-1]),
        lambda proof: replace(proof, revocations=()),
        lambda proof: replace(proof, state=replace(proof.state, all_rollbacks=())),
    ],
    ids=["proof", "newest-revocation", "oldest-revocation", "revocations", "rollback"],
)
def test_omission_is_detected(consortium, tmp_path, capsys, omit):
    directory, genesis_path = export_bundle(consortium, tmp_path, 1, 1)
    independent_verifier.verify_bundle(directory, genesis_path)
    assert "rolled round 3 back to 1" in capsys.readouterr().err
    proof, blocks = read_ledger_files(directory)
    write_ledger_files(directory, replace(proof, retractions=omit(proof.retractions)), blocks)
    with pytest.raises(CheckError, match="retractions"):
        verify_export(directory, consortium.genesis)
    with pytest.raises(ValueError, match=r"retractions|revocation|anchor state"):
        independent_verifier.verify_bundle(directory, genesis_path)
