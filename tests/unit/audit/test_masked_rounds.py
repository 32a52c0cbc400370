"""The offline verification of masked rounds, and of exports without tensors."""

import re

import numpy as np
import pytest
from msgspec.structs import replace

from fedvault.aggregation.partitions import plan_partitions
from fedvault.audit import bundle, payloads
from fedvault.audit.checks import Check, CheckError
from fedvault.audit.online.watch import assess_report
from fedvault.audit.verify import verify_export
from fedvault.cli.audit_text import format_report
from fedvault.formats.audits import MAX_DETAIL_BYTES
from fedvault.masking.projection import project_slices
from fedvault.masking.seeds import compute_challenge
from fedvault.masking.sender import get_words
from tests.support.audits import create_audit
from tests.support.bundles import AuditedConsortium, create_spec, read_ledger_files, write_ledger_files
from tests.support.masked_bundles import MaskedConsortium
from tests.support.tampering import assert_every_byte_matters, get_failed_check

SLICE_ELEMENTS = 32768


def verify_rounds(consortium, directory, *rounds, worker_count=None):
    return verify_export(consortium.export_rounds(directory, *rounds), consortium.genesis, worker_count)


def close_round(consortium, member_indexes=range(4)):
    for index in member_indexes:
        consortium.submit(index)
    consortium.close()


def flip_last_byte(payload):
    payload[-1] ^= 0x40


def flip_header_byte(payload):
    payload[20] ^= 1


def list_exclusions(report):
    return [(item.member, item.reason, item.status) for item in report.excluded]


@pytest.mark.parametrize("dtype", ["float32", "bfloat16"])
@pytest.mark.parametrize("worker_count", [1, 2])
def test_rounds_with_dropouts_and_clipping_verify(tmp_path, monkeypatch, dtype, worker_count):
    monkeypatch.setattr(payloads, "MIN_PARALLEL_BYTES", 0)
    consortium = MaskedConsortium(5, create_spec(3 * SLICE_ELEMENTS + 5, dtype))
    manifests = [consortium.finish_round(), consortium.finish_round()]
    consortium.submit(4, consortium.create_payload(scale=30))
    close_round(consortium, range(3))
    manifests.append(consortium.certify(consortium.aggregate()))
    report = verify_rounds(consortium, tmp_path / "bundle", 0, 3, worker_count=worker_count)
    assert report.matches and not report.warnings
    assert [item.privacy for item in report.rounds] == ["plaintext", "masked", "masked", "masked"]
    assert [item.fingerprint for item in report.rounds[1:]] == [
        item.model.fingerprint.hex() for item in manifests
    ]
    assert [item.clip_factor < 0.5 for item in report.rounds[3].inputs] == [False, False, False, True]
    assert "4 masked inputs reproduces the certified model" in "\n".join(format_report(report))


@pytest.mark.parametrize(
    ("forge_payload", "reason"),
    [(flip_last_byte, "projection_mismatch"), (flip_header_byte, "spec_mismatch")],
)
@pytest.mark.parametrize("is_excluded", [True, False])
def test_defective_payload_must_be_excluded(tmp_path, forge_payload, reason, is_excluded):
    consortium = MaskedConsortium()
    consortium.submit(3, forge_payload=forge_payload)
    close_round(consortium, range(3))
    consortium.certify(consortium.aggregate({"member-03": reason} if is_excluded else {}))
    if is_excluded:
        report = verify_rounds(consortium, tmp_path / "bundle", 1)
        assert report.matches and list_exclusions(report.rounds[0]) == [("member-03", reason, "verified")]
    else:
        with pytest.raises(
            CheckError, match=f"check 10 .*'member-03' in round 1 is {reason}, but .* an input"
        ):
            verify_rounds(consortium, tmp_path / "bundle", 1)


@pytest.mark.parametrize("ending", ["model", "no_model", "failure"])
def test_false_exclusion_fails_and_names_the_signers(tmp_path, ending):
    consortium = MaskedConsortium()
    close_round(consortium, range(3 if ending == "no_model" else 4))
    manifest = consortium.aggregate({"member-01": "projection_mismatch"})
    decision = consortium.create_decision(consortium.head, manifest)
    if ending == "failure":
        consortium.commit(consortium.ledger, decision)
        consortium.commit(consortium.ledger, consortium.create_failure(consortium.head))
    else:
        assert bool(consortium.certify(manifest).model) == (ending == "model")
    signers = ", ".join(item.member for item in decision.signatures)
    with pytest.raises(
        CheckError, match=f"check 10 .*'member-01' in round 1 is valid.*; {signers} of the first"
    ):
        verify_rounds(consortium, tmp_path / "bundle", 1)


def test_exclusion_from_the_statements_verifies(tmp_path):
    consortium = MaskedConsortium(5)
    consortium.submit(3, seed_hashes=(bytes(32 * 5),))
    for index in (0, 1, 2, 4):
        consortium.submit(index, consortium.create_payload(scale=1 if index == 4 else 0.01))
    consortium.close()
    consortium.certify(consortium.aggregate({"member-03": "projection_mismatch"}))
    assert list_exclusions(verify_rounds(consortium, tmp_path / "bundle", 1).rounds[0]) == [
        ("member-03", "projection_mismatch", "verified"),
        ("member-04", "over_bound", "verified"),
    ]


@pytest.mark.parametrize("slice_index", [0, 4, 9])
def test_wrong_bit_of_the_model_fails_and_names_the_committee_of_its_slice(tmp_path, slice_index):
    consortium = MaskedConsortium(10, create_spec(10 * SLICE_ELEMENTS), aggregator_count=10)
    close_round(consortium, range(10))
    manifest = consortium.aggregate()
    model = bytearray(consortium.payloads[manifest.model.fingerprint])
    model[len(consortium.model_layout.header) + 4 * SLICE_ELEMENTS * slice_index] ^= 1
    partitions = plan_partitions(consortium.genesis, consortium.head.config)
    (committee,) = (item.organizations for item in partitions if slice_index in item.slices)
    consortium.certify(consortium.set_model(manifest, consortium.add_payload(bytes(model))))
    with pytest.raises(CheckError) as caught:
        verify_rounds(consortium, tmp_path / "bundle", 1)
    assert caught.value.check == Check.MODEL and len(committee) < 10
    expected = (
        f"1 slice(s) differ, first slice {slice_index} of the committee {', '.join(sorted(committee))};"
    )
    assert expected in str(caught.value)[:MAX_DETAIL_BYTES]


def test_model_of_an_oversized_sum_fails(tmp_path):
    """The inspectors have approved random words with their true projection, and the committees sum them."""
    consortium, member = MaskedConsortium(spec=create_spec(4096)), "member-03"
    shape = consortium.genesis.masked_shape
    honest = MaskedConsortium(spec=create_spec(4096))
    masking = honest.submit(3).signed.statement.masking
    garbage = np.random.default_rng(1).bytes(4 * shape.element_count)
    payload = next(item for item in honest.payloads.values() if len(item) == shape.length)
    payload = payload[: shape.header_bytes] + garbage
    challenge = compute_challenge(member, consortium.add_payload(payload, shape), masking)
    projection = project_slices(challenge, [(0, get_words(payload, shape.element_count))])
    consortium.submit(
        3, forge_payload=lambda output: output.__setitem__(slice(None), payload), projection=projection
    )
    close_round(consortium, range(3))
    consortium.certify(consortium.aggregate())
    with pytest.raises(
        CheckError, match=r"check 12 .* the sum of the inputs of round 1 has the norm \d+, over"
    ):
        verify_rounds(consortium, tmp_path / "bundle", 1)


def test_failed_round_is_partly_unverified_and_the_next_one_verifies(tmp_path):
    consortium = MaskedConsortium()
    close_round(consortium)
    consortium.commit(consortium.ledger, consortium.create_decision(consortium.head))
    consortium.commit(consortium.ledger, consortium.create_failure(consortium.head, "missing_seed"))
    consortium.finish_round()
    report = verify_rounds(consortium, tmp_path / "bundle", 1, 2)
    failed, following = report.rounds
    assert (failed.outcome, failed.failure, len(failed.inputs)) == ("failed", "missing_seed", 4)
    assert (following.outcome, following.parent_round, report.matches) == ("model", 0, None)
    assert [assess_report(item).result for item in report.rounds] == ["incomplete", "confirmed"]
    assert "failure rests only on the aggregators' signatures" in list(format_report(report))[-1]


@pytest.fixture(scope="module")
def consortium():
    """Round 2 lacks one trainer, so its model record also releases pair seeds."""
    consortium = MaskedConsortium()
    consortium.finish_round()
    close_round(consortium, range(3))
    consortium.certify(consortium.aggregate())
    consortium.submit(1)
    return consortium


@pytest.mark.parametrize("name", [bundle.PROOF_FILE_NAME, bundle.BLOCKS_FILE_NAME, "payloads/*"])
def test_every_byte_of_a_masked_bundle_matters(consortium, tmp_path, name):
    directory = consortium.export_rounds(tmp_path / "bundle", 2)
    paths = list(directory.glob(name))
    assert len(paths) == (5 if "*" in name else 1)
    for path in paths:
        assert_every_byte_matters(path, directory, consortium, step=7 if "*" in name else 1)


def compute_max_correlation(data, delta):
    """Return the largest correlation of `delta` with the last 32-bit integers or floats of `data`."""
    words = np.frombuffer(data[-4 * len(delta) :], "<i4")
    views = words, words.view("<u4"), words.view("<i2")[::2], np.sign(np.nan_to_num(words.view("<f4")))
    return max(abs(np.corrcoef(view.astype(np.float64), delta)[0, 1]) for view in views)


def test_no_file_or_difference_of_a_bundle_correlates_with_one_input(tmp_path):
    """The model's change is the sum, so what it explains of a delta is removed first."""
    element_count = 2 * SLICE_ELEMENTS
    consortium = MaskedConsortium(5, create_spec(element_count))
    parent = consortium.get_parent_elements().astype(np.float64)
    close_round(consortium, range(4))
    consortium.certify(consortium.aggregate())
    directory = consortium.export_rounds(tmp_path / "bundle", 1)
    files = [path.read_bytes() for path in sorted(directory.rglob("*")) if path.is_file()]
    large_files = [data for data in files if len(data) >= 4 * element_count]
    masked = [get_words(data, element_count) for data in large_files if b'"U32"' in data[:100]]
    assert (len(large_files), len(masked)) == (6, 4)
    assert sum(map(len, files)) - sum(map(len, large_files)) < element_count / 2
    differences = [(left - right).tobytes() for index, left in enumerate(masked) for right in masked[:index]]
    change, limit = consortium.get_parent_elements() - parent, 5 / element_count**0.5
    for delta in consortium.deltas.values():
        assert compute_max_correlation(np.rint(1e5 * delta).astype("<i4").tobytes(), delta) > 0.99
        residual = delta - change * (delta @ change) / (change @ change)
        for data in (*large_files, *differences, sum(masked).tobytes()):
            assert compute_max_correlation(data, residual) < limit


@pytest.fixture(scope="module", params=[AuditedConsortium, MaskedConsortium])
def audited(request):
    """A consortium with the rounds 1 and 2, and the ledger index of the auditor's result for each."""
    consortium, indexes = request.param(), []
    for number in (1, 2):
        consortium.finish_round()
        indexes.append(consortium.head.state.record_count)
        consortium.commit(consortium.ledger, create_audit(consortium, number, "confirmed"))
    return consortium, indexes


def test_proof_has_the_confirmation_and_says_that_nothing_was_recomputed(audited, tmp_path):
    consortium, indexes = audited
    directory = consortium.export_proof(tmp_path / "proof", 1, indexes[:1])
    report = verify_export(directory, consortium.genesis)
    (ended,) = report.rounds
    assert (report.matches, report.is_proof_only, ended.outcome) == (None, True, "certified_model")
    assert [(item.auditor, item.result, item.fingerprint) for item in ended.audits] == [
        ("auditor-0", "confirmed", consortium.get_opening_state(2).round.parent.fingerprint.hex())
    ]
    text = "\n".join(format_report(report))
    assert f"Audit by auditor-0: confirmed, model {ended.fingerprint}" in text
    assert "nothing was recomputed" in text and not re.search("All checks passed|reproduces", text)
    assert_every_byte_matters(directory / bundle.PROOF_FILE_NAME, directory, consortium, 3, None)


def test_proof_takes_only_results_for_its_rounds(audited, tmp_path):
    consortium, (first, second) = audited
    for name, indexes in {"other round": [second], "repeated": [first, first], "model": [first - 1]}.items():
        assert (
            get_failed_check(consortium.export_proof(tmp_path / name, 1, indexes), consortium)
            == Check.INCLUSION
        )
    report = verify_export(consortium.export_proof(tmp_path / "none", 1), consortium.genesis)
    assert "  The export has no auditor's result for this round." in format_report(report)


def test_bundle_does_not_pass_as_a_proof_or_the_reverse(audited, tmp_path):
    consortium, indexes = audited
    full, directory = consortium.export_rounds(tmp_path / "bundle", 1), tmp_path / "proof"
    proof, blocks = read_ledger_files(consortium.export_proof(directory, 1, indexes[:1]))
    for path, changed, expected in (
        (full, proof, Check.FILES),
        (full, replace(proof, kind="rounds"), Check.FORMAT),
        (directory, replace(proof, kind="rounds", audit_proofs=()), Check.FILES),
    ):
        write_ledger_files(path, changed, blocks)
        assert get_failed_check(path, consortium) == expected


def test_two_adapters_with_equal_words_have_different_masked_fingerprints():
    """Otherwise the certificate of one would answer the submission of the other, which is a conflict."""
    fingerprints = set()
    for scale in (1e-3, 2e-3):
        consortium = MaskedConsortium()
        # Each round of large norms coarsens the step by a limited factor.
        for _ in range(2):
            for index in range(4):
                consortium.submit(index, consortium.create_payload(scale=1e10))
            consortium.close()
            consortium.certify(consortium.aggregate())
        statement = consortium.submit(0, consortium.create_payload(scale)).signed.statement
        masking, parameters = statement.masking, consortium.get_mask_parameters(consortium.head)
        assert 0 < masking.norm * parameters.compute_multiplier("member-00", masking.clip_factor) < 0.5
        fingerprints.add(statement.fingerprint)
    assert len(fingerprints) == 2
