"""Audits across epoch changes, rollbacks and changes of the config."""

import pytest
from msgspec.structs import replace

from fedvault.audit.checks import Check, CheckError
from fedvault.audit.verify import verify_export
from fedvault.formats.blocks import Anchor, EpochProof
from fedvault.formats.governance import (
    AddMember,
    RevokeUpdate,
    RollBack,
    RotateGroupKey,
    SetParameters,
    SetWeight,
)
from fedvault.ledger.tables import Table, build_key
from tests.support.bundles import AuditedConsortium, read_ledger_files, write_ledger_files
from tests.support.consortium import create_member
from tests.support.governance import commit_changes, create_key_rotation


def rotate_key(consortium, member, key_name):
    consortium.commit(consortium.ledger, create_key_rotation(consortium, consortium.head, member, key_name))


@pytest.fixture(scope="module")
def consortium():
    """Rounds 1 to 5, with an epoch change in rounds 1, 2 and 6, and a rollback that ends round 4."""
    consortium = AuditedConsortium()
    ledger = consortium.ledger
    consortium.submit(0)
    commit_changes(consortium, ledger, AddMember(create_member(4)))
    first_model = consortium.finish_round().model
    statement = consortium.submit(1).signed.statement
    rotate_key(consortium, "member-00", "validator")
    rotate_key(consortium, "member-02", "submit")
    changes = (SetWeight("member-03", 1000), SetParameters(rule="trimmed_mean"))
    commit_changes(consortium, ledger, RevokeUpdate(2, "member-01", statement.fingerprint), *changes)
    consortium.finish_round()
    commit_changes(consortium, ledger, RotateGroupKey("models"))
    consortium.rotate_due_keys(ledger)
    consortium.finish_round()
    consortium.submit(0)
    commit_changes(consortium, ledger, RollBack(1, first_model.fingerprint))
    consortium.finish_round()
    rotate_key(consortium, "member-01", "validator")
    return consortium


def test_each_round_verifies_alone_as_it_does_in_a_range(consortium, tmp_path):
    reports = verify_export(consortium.export_rounds(tmp_path / "all", 0, 5), consortium.genesis).rounds
    assert [(item.outcome, item.parent_round, item.rule, len(item.inputs)) for item in reports] == [
        ("initial_model", None, "clipped_mean", 0),
        ("model", 0, "clipped_mean", 4),
        ("model", 1, "clipped_mean", 4),
        ("model", 2, "trimmed_mean", 5),
        ("cancelled", 3, "trimmed_mean", 0),
        ("model", 1, "trimmed_mean", 5),
    ]
    assert [(item.member, item.before_close) for item in reports[2].revoked] == [("member-01", True)]
    assert [item.weight for item in reports[2].inputs] == [1, 3, 4, 5]
    for first_round in range(6):
        for last_round in {first_round, 5}:
            directory = consortium.export_rounds(
                tmp_path / f"{first_round}-{last_round}", first_round, last_round
            )
            assert (
                verify_export(directory, consortium.genesis).rounds == reports[first_round : last_round + 1]
            )


def test_ledger_and_records_verify_through_every_epoch(consortium, tmp_path):
    report = verify_export(consortium.export_ledger(tmp_path / "ledger"), consortium.genesis)
    assert (report.epoch_count, report.ended_round_count) == (4, 6)
    assert sum(report.record_counts.values()) == consortium.head.state.record_count
    for index in range(consortium.head.state.record_count):
        path = consortium.export_record(tmp_path / str(index), index)
        assert verify_export(path, consortium.genesis).ledger_index == index


def test_changed_epoch_chain_fails(consortium, tmp_path):
    directory = consortium.export_rounds(tmp_path / "bundle", 3)
    proof, blocks = read_ledger_files(directory)
    first, second, third = proof.anchor.epochs
    commit, keys = proof.anchor.commit, second.next_validator_keys
    for anchor in (
        Anchor((), commit),
        Anchor((first, third), commit),
        Anchor((first, second), commit),
        Anchor((second, first, third), commit),
        Anchor((first, first, second, third), commit),
        Anchor((first, second, third, first), commit),
        Anchor((first, replace(second, next_validator_keys=keys[::-1]), third), commit),
        Anchor((first, second, third), replace(commit, finalization=None)),
        Anchor((first, second, third), consortium.create_commit_proof(commit.header, keys, range(1, 5))),
    ):
        write_ledger_files(directory, replace(proof, anchor=anchor), blocks)
        with pytest.raises(CheckError) as caught:
            verify_export(directory, consortium.genesis)
        assert caught.value.check == Check.FINALIZATION


def test_epoch_chain_that_the_records_do_not_produce_fails(tmp_path):
    """A quorum signs a second end of epoch 0, which no record justifies."""
    consortium = AuditedConsortium()
    old_keys = consortium.head.config.validator_keys
    rotate_key(consortium, "member-00", "validator")
    consortium.finish_round()
    directory = consortium.export_ledger(tmp_path / "ledger")
    proof, blocks = read_ledger_files(directory)
    (epoch,) = proof.anchor.epochs
    commit = consortium.create_commit_proof(replace(epoch.commit.header, view=99), old_keys)
    anchor = Anchor((EpochProof(commit, epoch.next_validator_keys),), proof.anchor.commit)
    write_ledger_files(directory, replace(proof, anchor=anchor), blocks)
    with pytest.raises(CheckError, match=r"check 6 \(rules\).*ends epoch 0"):
        verify_export(directory, consortium.genesis)


def test_committed_rollback_to_a_model_that_no_round_certified_fails(tmp_path):
    consortium = AuditedConsortium()
    model = consortium.finish_round().model
    planted = consortium.add_payload(consortium.create_payload())
    values, key = consortium.ledger.store.values, build_key(Table.BLOB, 1, "")
    values[key] = values[key].replace(model.fingerprint, planted)
    commit_changes(consortium, consortium.ledger, RollBack(1, planted))
    consortium.finish_round()
    for first_round, expected in ((0, Check.RULES), (1, Check.PARENTS)):
        with pytest.raises(CheckError) as caught:
            consortium.export_rounds(tmp_path / "bundle", first_round, 3)
        assert caught.value.check == expected
