"""Recomputation of rounds: honest ones verify, and each lie of the aggregators fails its own check."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from fedvault.audit import bundle, payloads
from fedvault.audit.checks import Check, CheckError
from fedvault.audit.reports import ExclusionReport
from fedvault.audit.verify import verify_export
from fedvault.cli.audit_text import format_report
from fedvault.formats.blobs import SEGMENT_ELEMENTS, PayloadShape
from fedvault.formats.encoding import Tag
from fedvault.formats.governance import SetTaskState
from fedvault.formats.round_records import ExclusionRecord
from fedvault.ledger.training.rounds import create_exclusion_claim
from tests.support.bundles import AuditedConsortium, create_spec
from tests.support.governance import commit_changes

all_versions = pytest.mark.parametrize("version", [1, 2, 3, 4])


def verify_round(consortium, tmp_path, round_number=1, worker_count=None):
    directory = consortium.export_rounds(tmp_path / "bundle", round_number)
    return verify_export(directory, consortium.genesis, worker_count)


def get_failed_check(consortium, tmp_path):
    with pytest.raises(CheckError) as caught:
        verify_round(consortium, tmp_path)
    assert f"check {caught.value.check.value} ({caught.value.check.label})" in str(caught.value)
    return caught.value.check


def create_bad_payload(consortium, reason):
    payload = bytearray(consortium.create_payload())
    if reason == "spec_mismatch":
        return bytes(payload.replace(b"lora_A", b"lora_C"))
    consortium.layout.get_elements(payload)[-1] = np.nan if reason == "non_finite" else 1000.0
    return bytes(payload)


@pytest.mark.parametrize("rule", ["clipped_mean", "mean", "trimmed_mean"])
@pytest.mark.parametrize("dtype", ["float32", "float16", "bfloat16"])
@all_versions
def test_model_is_reproduced(tmp_path, rule, dtype, version):
    consortium = AuditedConsortium(
        spec=create_spec(payloads.RANGE_ELEMENTS + 1000, dtype), rule=rule, version=version
    )
    consortium.submit(2, consortium.create_payload(scale=50))
    manifest = consortium.finish_round()
    report = verify_round(consortium, tmp_path)
    assert (report.round, report.fingerprint, report.matches) == (1, manifest.model.fingerprint.hex(), True)
    clipped = [item.member for item in report.rounds[0].inputs if item.clip_factor < 1]
    assert clipped == (["member-02"] if rule == "clipped_mean" else [])


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
@pytest.mark.parametrize("thread_count", [1, 2], ids=["fork", "spawn"])
def test_worker_processes_reproduce_the_model(tmp_path, monkeypatch, thread_count):
    monkeypatch.setattr(payloads.threading, "active_count", lambda: thread_count)
    monkeypatch.setattr(payloads, "MIN_PARALLEL_BYTES", 0)
    consortium = AuditedConsortium(spec=create_spec(3 * payloads.RANGE_ELEMENTS + 5))
    manifest = consortium.finish_round()
    assert verify_round(consortium, tmp_path, worker_count=2).fingerprint == manifest.model.fingerprint.hex()


def test_round_zero_has_the_genesis_model(tmp_path):
    consortium = AuditedConsortium()
    report = verify_round(consortium, tmp_path, 0)
    assert report.fingerprint == consortium.genesis.model_fingerprint.hex()
    assert report.rounds[0].outcome == "initial_model"


@pytest.mark.parametrize("update_count", [0, 2])
def test_round_without_a_model(tmp_path, update_count):
    consortium = AuditedConsortium()
    for index in range(update_count):
        consortium.submit(index)
    consortium.close()
    consortium.certify(consortium.aggregate())
    report = verify_round(consortium, tmp_path)
    assert (report.fingerprint, report.rounds[0].outcome) == (None, "no_model")
    assert len(report.rounds[0].inputs) == update_count


@pytest.mark.parametrize(
    ("is_decided", "cause"), [(True, "the exclusion of an input"), (False, "a proposal")]
)
def test_cancelled_round_reports_its_exclusions_and_its_cause(tmp_path, is_decided, cause):
    consortium, member = AuditedConsortium(), "member-01"
    for index in range(4):
        consortium.submit(index)
    consortium.close()
    if is_decided:
        consortium.commit(consortium.ledger, consortium.create_decision(consortium.head))
        claim = create_exclusion_claim(consortium.head.state, member)
        signatures = consortium.sign_as_aggregators(consortium.head, Tag.EXCLUSION, claim)
        consortium.commit(consortium.ledger, ExclusionRecord(1, member, signatures))
    else:
        consortium.exclude_unreadable(member)
        commit_changes(consortium, consortium.ledger, SetTaskState("default", "finished"))
    report = verify_round(consortium, tmp_path)
    assert (report.matches, report.rounds[0].outcome) == (None, "cancelled")
    assert report.rounds[0].excluded == [ExclusionReport(member, "unreadable", "attested")]
    assert next(format_report(report)).startswith(f"Round 1: no model, as {cause}")


@pytest.mark.parametrize("rule", ["clipped_mean", "trimmed_mean"])
@all_versions
def test_exclusions_are_verified_or_attested(tmp_path, rule, version):
    consortium = AuditedConsortium(10, min_updates=3, rule=rule, version=version)
    for index, reason in enumerate(["spec_mismatch", "non_finite", "out_of_range"]):
        consortium.submit(index, create_bad_payload(consortium, reason))
    consortium.submit(3, b"too short")
    for index in range(4, 10):
        consortium.submit(index)
    consortium.close()
    consortium.exclude_unreadable("member-04")
    consortium.certify(consortium.aggregate({"member-05": "corrupt_payload"}))
    report = verify_round(consortium, tmp_path)
    assert [(item.reason, item.status) for item in report.rounds[0].excluded] == [
        ("spec_mismatch", "verified"),
        ("non_finite", "verified"),
        ("out_of_range", "verified"),
        ("spec_mismatch", "verified"),
        ("unreadable", "attested"),
        ("corrupt_payload", "attested"),
    ]


def test_only_a_revocation_before_the_close_changes_the_input_set(tmp_path):
    consortium = AuditedConsortium()
    updates = [consortium.submit(index) for index in range(4)]
    consortium.revoke(updates[0])
    consortium.close()
    consortium.revoke(updates[1])
    consortium.certify(consortium.aggregate())
    (report,) = verify_round(consortium, tmp_path).rounds
    assert [item.member for item in report.inputs] == ["member-01", "member-02", "member-03"]
    assert [(item.member, item.before_close) for item in report.revoked] == [
        ("member-00", True),
        ("member-01", False),
    ]
    assert len(list((tmp_path / "bundle" / "payloads").iterdir())) == 5


def test_equal_updates_share_one_file(tmp_path):
    consortium = AuditedConsortium()
    payload = consortium.create_payload()
    consortium.submit(0, payload)
    consortium.submit(1, payload)
    consortium.finish_round()
    assert len(verify_round(consortium, tmp_path).rounds[0].inputs) == 4


def create_closed_round(bad_reason=None, version=4):
    consortium = AuditedConsortium(version=version)
    bad_payload = b"too short" if bad_reason == "length" else None
    if bad_reason and not bad_payload:
        bad_payload = create_bad_payload(consortium, bad_reason)
    for index in range(4):
        consortium.submit(index, bad_payload if index == 0 else None)
    consortium.close()
    return consortium


@pytest.mark.parametrize(
    ("actual", "claimed"),
    [
        (None, "non_finite"),
        (None, "out_of_range"),
        (None, "spec_mismatch"),
        ("non_finite", None),
        ("out_of_range", None),
        ("spec_mismatch", None),
        ("length", None),
        ("length", "non_finite"),
        ("length", "corrupt_payload"),
        ("non_finite", "out_of_range"),
    ],
)
def test_false_exclusion_or_inclusion_fails(tmp_path, actual, claimed):
    consortium = create_closed_round(actual)
    consortium.certify(consortium.aggregate({"member-00": claimed}))
    assert get_failed_check(consortium, tmp_path) == Check.EXCLUSIONS


@pytest.mark.parametrize("claimed", ["spec_mismatch", "corrupt_payload", None])
def test_signed_shape_of_the_same_length_is_a_spec_mismatch(tmp_path, claimed):
    consortium = AuditedConsortium()
    shape = consortium.layout.shape
    consortium.submit(0, size=PayloadShape(shape.header_bytes, 2 * shape.element_count, 2))
    for index in range(1, 4):
        consortium.submit(index)
    consortium.close()
    consortium.certify(consortium.aggregate({"member-00": claimed}))
    if claimed == "spec_mismatch":
        assert [item.status for item in verify_round(consortium, tmp_path).rounds[0].excluded] == ["verified"]
    else:
        assert get_failed_check(consortium, tmp_path) == Check.EXCLUSIONS


def test_slice_of_several_ranges_is_reproduced(tmp_path):
    consortium = AuditedConsortium(spec=create_spec(360 * SEGMENT_ELEMENTS + 5, "float16"), min_updates=1)
    assert consortium.layout.shape.slice_elements > payloads.RANGE_ELEMENTS
    consortium.submit(0)
    consortium.close()
    manifest = consortium.certify(consortium.aggregate())
    assert verify_round(consortium, tmp_path).fingerprint == manifest.model.fingerprint.hex()


def test_false_exclusions_that_prevent_a_model_fail(tmp_path):
    consortium = create_closed_round()
    manifest = consortium.certify(
        consortium.aggregate({"member-00": "non_finite", "member-01": "non_finite"})
    )
    assert manifest.model is None
    assert get_failed_check(consortium, tmp_path) == Check.EXCLUSIONS


def test_false_clip_factor_fails(tmp_path):
    consortium = create_closed_round()
    consortium.certify(consortium.aggregate(forced_factors=[1.0, 1.0, np.nextafter(1.0, 0).item(), 1.0]))
    assert get_failed_check(consortium, tmp_path) == Check.CLIP_FACTORS


@pytest.mark.parametrize("offset", [-4, 20], ids=["last_bit_of_an_element", "header"])
@all_versions
def test_certified_model_with_one_wrong_bit_fails(tmp_path, offset, version):
    consortium = create_closed_round(version=version)
    manifest = consortium.aggregate()
    payload = bytearray(consortium.payloads[manifest.model.fingerprint])
    payload[offset] ^= 1
    consortium.certify(consortium.set_model(manifest, consortium.add_payload(bytes(payload))))
    assert get_failed_check(consortium, tmp_path) == Check.MODEL


def test_model_that_omits_a_listed_input_fails(tmp_path):
    consortium = create_closed_round()
    manifest = consortium.aggregate()
    fingerprint = consortium.add_payload(consortium.compute_model(manifest.inputs[1:]))
    consortium.certify(consortium.set_model(manifest, fingerprint))
    assert get_failed_check(consortium, tmp_path) == Check.MODEL


@all_versions
def test_payload_that_changes_between_hashing_and_arithmetic_fails(tmp_path, monkeypatch, version):
    """The certified model follows from other bytes than the certified input, and each reader gets its own."""
    consortium = create_closed_round(version=version)
    manifest = consortium.aggregate()
    first = manifest.inputs[0]
    substitute = replace(first, fingerprint=consortium.add_payload(consortium.create_payload()))
    fingerprint = consortium.add_payload(consortium.compute_model((substitute, *manifest.inputs[1:])))
    consortium.certify(consortium.set_model(manifest, fingerprint))
    substitute_path = tmp_path / "substitute"
    substitute_path.write_bytes(consortium.payloads[substitute.fingerprint])
    compute_slice, substituted_slices = payloads.compute_slice, []

    def compute_from_substitute(computation, slice_index, buffers):
        payload, *others = computation.inputs
        assert payload.path.match(bundle.get_payload_name(first.fingerprint))
        substituted_slices.append(slice_index)
        inputs = [dataclasses.replace(payload, path=substitute_path), *others]
        return compute_slice(dataclasses.replace(computation, inputs=inputs), slice_index, buffers)

    monkeypatch.setattr(payloads, "compute_slice", compute_from_substitute)
    assert get_failed_check(consortium, tmp_path) == Check.FINGERPRINTS
    assert substituted_slices


@pytest.mark.parametrize("first_round", [0, 1, 2])
def test_range_follows_the_chain_of_parents(tmp_path, first_round):
    consortium = AuditedConsortium()
    late_revocation = consortium.submit(0)
    consortium.finish_round()
    consortium.revoke(late_revocation)
    consortium.close()
    consortium.certify(consortium.aggregate())
    consortium.finish_round()
    last = consortium.finish_round()
    consortium.submit(0)
    report = verify_export(consortium.export_rounds(tmp_path / "bundle", first_round, 4), consortium.genesis)
    expected = [(0, None), (1, 0), (2, 1), (3, 1), (4, 3)][first_round:]
    assert [(item.round, item.parent_round) for item in report.rounds] == expected
    assert (report.round, report.fingerprint) == (4, last.model.fingerprint.hex())
