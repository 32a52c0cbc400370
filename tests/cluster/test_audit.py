"""The audit commands against a cluster of real processes."""

import os
import subprocess
import sys

import numpy as np
import pytest
from msgspec.structs import replace

from fedvault import Client, IntegrityError, RefusedError
from fedvault.adapters.payload import PayloadLayout
from tests.cluster.harness import TIMEOUT, run_cli, wait_until
from tests.support import independent_verifier

pytestmark = pytest.mark.plaintext(
    "its rounds have non-finite updates; test_masked_audit.py has the masked cases"
)


def submit_update(cluster, member, round_number, scale=None):
    tensors = cluster.create_update(member, round_number)
    if scale is not None:
        tensors = {name: values * np.float32(scale) for name, values in tensors.items()}
    return cluster.get_client(member).submit_update(tensors, round_number, timeout=TIMEOUT, skip_checks=True)


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    """Round 1 has a conflict, a revocation and a clipped input; round 2 has no model; round 3 a NaN."""
    cluster = create_module_cluster()
    submit_update(cluster, "member-00", 1)
    with pytest.raises(RefusedError):
        submit_update(cluster, "member-00", 1, scale=2)
    cluster.get_client("member-00").revoke_update(1, "wrong data set")
    submit_update(cluster, "member-01", 1, scale=30)
    cluster.models = {1: cluster.run_round(cluster.members[2:])}
    for member, scale in zip(cluster.members, (np.nan, 1e9, None, None), strict=True):
        submit_update(cluster, member, 2, scale)
    with pytest.raises(RefusedError):
        cluster.get_client().wait_for_model(2, TIMEOUT)
    submit_update(cluster, "member-03", 3, scale=np.nan)
    cluster.models[3] = cluster.run_round(cluster.members[:3])
    return cluster


def verify_offline(cluster, path, *options, expected_status=0):
    arguments = ("audit", "verify", path, "--genesis", cluster.directory / "genesis.json", *options)
    return run_cli(*arguments, expected_status=expected_status)


def test_replay_reproduces_the_model_and_leaves_no_plaintext(cluster, tmp_path):
    arguments = ("audit", "replay", "--round", 1, "--home", cluster.get_home(), "--json")
    result = run_cli(*arguments, env=os.environ | {"TMPDIR": str(tmp_path)}).json
    assert (result["round"], result["fingerprint"], result["matches"]) == (
        1,
        cluster.models[1].fingerprint,
        True,
    )
    assert [item["clip_factor"] < 1 for item in result["rounds"][0]["inputs"]] == [True, False, False]
    assert list(tmp_path.iterdir()) == []


def test_range_verifies_offline_as_it_replays(cluster, tmp_path):
    cluster.run_cli("audit", "export", "--round", 0, "--last-round", 3, "--output", tmp_path / "bundle")
    rounds = verify_offline(cluster, tmp_path / "bundle", "--json").json["rounds"]
    assert [(item["outcome"], [entry["reason"] for entry in item["excluded"]]) for item in rounds] == [
        ("initial_model", []),
        ("model", []),
        ("no_model", ["non_finite", "out_of_range"]),
        ("model", ["non_finite"]),
    ]
    assert cluster.run_cli("audit", "replay", "--round", 1, "--last-round", 3)["rounds"] == rounds[1:]
    text = verify_offline(cluster, tmp_path / "bundle").stdout
    for expected in (cluster.models[3].fingerprint, "Revoked member-00", "member-03: non_finite (verified)"):
        assert expected in text


def test_bundle_verifies_independently_until_it_changes(cluster, tmp_path):
    cluster.run_cli("audit", "export", "--round", 3, "--output", tmp_path)
    fingerprints = independent_verifier.verify_bundle(tmp_path, cluster.directory / "genesis.json")
    assert fingerprints == {3: cluster.models[3].fingerprint}
    path = tmp_path / "payloads" / f"{cluster.models[3].manifest.inputs[0].fingerprint}.safetensors"
    path.write_bytes(path.read_bytes() + b"\0")
    error = verify_offline(cluster, tmp_path, "--json", expected_status=1).json
    assert error["error"] == "integrity" and "check 9 (fingerprints)" in error["message"]


def test_ledger_certificate_and_evidence_verify_offline(cluster, tmp_path):
    def export(command, *options):
        path = tmp_path / f"{command}-{len(options)}"
        cluster.run_cli("audit", command, *options, "--output", path, home="member-02")
        assert "All checks passed" in verify_offline(cluster, path).stdout
        return verify_offline(cluster, path, "--json").json

    counts = export("export-ledger")["record_counts"]
    assert [counts[kind] for kind in ("update", "model", "evidence", "revocation")] == [12, 4, 1, 1]
    certificate = export("export-certificate", "--round", 1, "--member", "member-01")
    assert certificate["fingerprints"] == [cluster.models[1].manifest.inputs[0].fingerprint]
    assert export("export-certificate", "--round", 3)["fingerprints"] == [cluster.models[3].fingerprint]
    evidence = export("export-evidence", "--round", 1, "--member", "member-00")
    assert (len(set(evidence["fingerprints"])), evidence["signed_by_genesis_key"]) == (2, True)
    assert export("export-record", "--index", evidence["ledger_index"])["record_kind"] == "evidence"


@pytest.mark.parametrize(
    ("round_number", "member", "expected"),
    [(1, "member-01", [1, 3]), (1, "member-00", []), (2, "member-02", []), (3, "member-00", [3])],
)
def test_impact_lists_descendants(cluster, round_number, member, expected):
    result = cluster.run_cli("audit", "impact", "--round", round_number, "--member", member, home="member-03")
    assert (result["rounds"], result["affects_current_parent"]) == (expected, bool(expected))


def test_signatures_lists_what_the_submit_key_signed(cluster):
    entries = cluster.run_cli("audit", "signatures", "--member", "member-00")
    expected = [
        ("update", 1),
        ("evidence", 1),
        ("evidence", 1),
        ("revocation", 1),
        ("update", 2),
        ("update", 3),
    ]
    assert [(entry["kind"], entry["round"]) for entry in entries] == expected
    assert {entry["key"] for entry in entries} == {cluster.genesis.config.members[0].submit_key.hex()}
    for first_round, expected_entries in ((2, entries[4:]), (4, [])):
        arguments = ("audit", "signatures", "--member", "member-00", "--first-round", first_round)
        assert cluster.run_cli(*arguments) == expected_entries


@pytest.mark.parametrize(
    ("arguments", "home", "expected_status", "expected_code"),
    [
        (("export", "--round", 4), "auditor-0", 3, "not_found"),
        (("export", "--round", 3, "--last-round", 1), "auditor-0", 2, "invalid_input"),
        (("export", "--round", 1), "member-02", 3, "unauthorized"),
        (("export-evidence", "--round", 2, "--member", "member-00"), "auditor-0", 3, "not_found"),
        (("export-certificate", "--round", 1, "--member", "nobody"), "auditor-0", 3, "not_found"),
        (("export-record", "--index", 10**6), "auditor-0", 3, "not_found"),
    ],
)
def test_refused_export_writes_nothing(cluster, tmp_path, arguments, home, expected_status, expected_code):
    arguments = ("audit", *arguments, "--output", tmp_path / "output")
    assert cluster.run_cli(*arguments, home=home, expected_status=expected_status)["error"] == expected_code
    assert list(tmp_path.iterdir()) == []


def test_export_ends_at_its_timeout_without_output(create_cluster, tmp_path):
    cluster = create_cluster(start=False)
    arguments = ("audit", "export", "--round", 0, "--output", tmp_path / "bundle", "--timeout", 0.5)
    assert cluster.run_cli(*arguments, expected_status=4)["error"] == "timeout"
    assert list(tmp_path.iterdir()) == []


def test_terminated_export_leaves_nothing(cluster, tmp_path):
    command = [sys.executable, "-m", "fedvault", "audit", "export", "--round", "1"]
    command += ["--output", tmp_path / "bundle", "--home", cluster.get_home()]
    storage_nodes = cluster.list_names("storage")
    cluster.pause(*storage_nodes)
    try:
        with subprocess.Popen(command) as process:
            try:
                wait_until(lambda: list(tmp_path.glob(".*/proof.bin")))
            finally:
                process.terminate()
    finally:
        cluster.resume(*storage_nodes)
    assert process.returncode == 130
    assert list(tmp_path.iterdir()) == []


def test_certified_model_of_another_layout_is_an_integrity_error(cluster):
    with Client(cluster.get_home()) as client:
        spec = cluster.genesis.spec
        larger_spec = replace(spec, tensors=(*spec.tensors, replace(spec.tensors[-1], name="extra")))
        client.session.model_layout = PayloadLayout(larger_spec, "float32")
        with pytest.raises(IntegrityError, match="does not match the adapter spec"):
            client.get_model(1)
