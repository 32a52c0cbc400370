"""Each payload of an upgraded ledger verifies under the fingerprint version of its own round."""

import pytest
from blake3 import blake3
from msgspec.structs import astuple

from fedvault.audit.bundle import get_payload_name
from fedvault.audit.checks import Check, CheckError
from fedvault.audit.verify import verify_export
from fedvault.formats.encoding import Tag
from fedvault.formats.governance import RollBack
from fedvault.shards.fingerprints import hash_slices
from tests.support.bundles import AuditedConsortium, create_spec
from tests.support.governance import commit_changes


def get_failed_check(directory, consortium):
    with pytest.raises(CheckError) as caught:
        verify_export(directory, consortium.genesis)
    return caught.value.check


@pytest.fixture(scope="module")
def consortium():
    """Round 1 has version 1. Rounds 3 and 6 start from its model, and round 4 from that of round 3."""
    consortium = AuditedConsortium(spec=create_spec(70_000), version=1)
    first_model = consortium.finish_round().model
    consortium.upgrade_ledger()
    consortium.finish_round()
    consortium.finish_round()
    commit_changes(consortium, consortium.ledger, RollBack(1, first_model.fingerprint))
    consortium.finish_round()
    return consortium


@pytest.mark.parametrize("first_round", [0, 3, 4, 6])
def test_rounds_verify_across_the_upgrade_and_a_rollback(consortium, tmp_path, first_round):
    report = verify_export(consortium.export_rounds(tmp_path / "bundle", first_round, 6), consortium.genesis)
    assert [item.parent_round for item in report.rounds] == [None, 0, 1, 1, 3, 4, 1][first_round:]
    parent = bytes.fromhex(report.rounds[-1].parent)
    assert blake3(consortium.payloads[parent]).digest() == parent


@pytest.mark.parametrize("round_number", [1, 3, 4, 6])
@pytest.mark.parametrize("offset", [20, -1])
def test_changed_parent_fails(consortium, tmp_path, round_number, offset):
    directory = consortium.export_rounds(tmp_path / "bundle", round_number)
    path = directory / get_payload_name(consortium.get_opening_state(round_number).round.parent.fingerprint)
    payload = bytearray(path.read_bytes())
    payload[offset] ^= 1
    path.write_bytes(payload)
    assert get_failed_check(directory, consortium) == Check.FINGERPRINTS


def test_hash_input_of_a_version_2_parent_is_no_version_1_parent(consortium, tmp_path):
    """Otherwise an exporter could make a correct round fail the check that accuses the aggregators."""
    directory, shape = consortium.export_rounds(tmp_path / "bundle", 4), consortium.model_layout.shape
    fingerprint = consortium.get_opening_state(4).round.parent.fingerprint
    sizes = [value.to_bytes(8, "little") for value in astuple(shape)]
    data = b"".join([Tag.FINGERPRINT.value, *sizes, *hash_slices(shape, consortium.payloads[fingerprint])])
    assert blake3(data).digest() == fingerprint
    (directory / get_payload_name(fingerprint)).write_bytes(data)
    assert get_failed_check(directory, consortium) == Check.FINGERPRINTS


def test_version_1_fingerprint_of_a_version_2_input_fails(tmp_path):
    consortium = AuditedConsortium(version=1)
    consortium.upgrade_ledger()
    fingerprint = consortium.add_payload(consortium.create_payload(), consortium.layout.length)
    update = consortium.create_update(consortium.head, "member-00", fingerprint=fingerprint)
    consortium.commit(consortium.ledger, update)
    consortium.finish_round()
    assert (
        get_failed_check(consortium.export_rounds(tmp_path / "bundle", 2), consortium) == Check.FINGERPRINTS
    )


@pytest.mark.parametrize("is_genesis_model", [True, False])
@pytest.mark.parametrize("round_number", [0, 1])
def test_model_zero_after_an_upgrade_in_round_zero_is_compared(tmp_path, round_number, is_genesis_model):
    consortium = AuditedConsortium(version=1, has_initial_model=False)
    consortium.upgrade_ledger()
    payload = consortium.initial_model if is_genesis_model else consortium.initial_model[:-4] + bytes(4)
    manifests = [consortium.certify_initial_model(payload), consortium.finish_round()]
    directory = consortium.export_rounds(tmp_path / "bundle", round_number)
    if is_genesis_model:
        report = verify_export(directory, consortium.genesis)
        assert report.fingerprint == manifests[round_number].model.fingerprint.hex()
    else:
        assert get_failed_check(directory, consortium) == Check.MODEL
