"""The current code opens the homes, data directories and exports that each release wrote."""

import json
import re
import tarfile

import pytest

from fedvault import RefusedError
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT, run_cli
from tests.compatibility.write_fixture import FIXTURE_DIRECTORY, describe_history, open_cluster

FIXTURE_PATHS = sorted(FIXTURE_DIRECTORY.glob("*.tar.xz"))


@pytest.fixture(params=FIXTURE_PATHS, ids=lambda path: path.name)
def directory(request, tmp_path):
    with tarfile.open(request.param) as archive:
        archive.extractall(tmp_path, filter="tar")
    return tmp_path


def read_expected(directory):
    return json.loads((directory / "expected.json").read_text())


def list_rejected_files(cluster):
    """Return the log lines about unreadable files. Servers replace those, so a read does not show them."""
    for name in cluster.list_names("storage"):
        cluster.run_cli("storage", "scrub", "--node", name)
    lines = (line for name in cluster.list_names() for line in cluster.read_log(name).splitlines())
    return [line for line in lines if re.search("discarding|is damaged", line)]


def test_first_release_has_a_fixture():
    assert FIXTURE_DIRECTORY / "0.1.0.tar.xz" in FIXTURE_PATHS


def test_exports_verify(directory):
    def verify_export(name):
        genesis_path = directory / "cluster" / "genesis.json"
        return run_cli(
            "audit", "verify", directory / "exports" / name, "--genesis", genesis_path, "--json"
        ).json

    fingerprints = [model["fingerprint"] for model in read_expected(directory)["models"]]
    assert [item["fingerprint"] for item in verify_export("rounds")["rounds"]] == fingerprints
    assert verify_export("ledger")["epoch_count"] == 2
    assert verify_export("evidence")["member"] == "member-00"


def test_cluster_serves_its_history_and_runs_another_round(directory):
    expected = read_expected(directory)
    last_round = len(expected["models"]) - 1
    with open_cluster(directory / "cluster") as cluster:
        cluster.start()
        expected["rounds"] = [
            {
                "rolled_back_index": None,
                "closed_at": None,
                "audits": [],
                "parent_round": item["round"] - 1 if item["round"] else None,
            }
            | item
            | {"updates": [{"erased_index": None} | update for update in item["updates"]]}
            for item in expected["rounds"]
        ]
        history = describe_history(cluster, last_round, len(expected["records"]))
        pairs = zip(history["records"], expected["records"], strict=True)
        expected["records"] = [{"details": actual["details"]} | item for actual, item in pairs]
        assert history == expected
        manifest = cluster.run_round().manifest
        assert (manifest.parent, len(manifest.inputs)) == (expected["models"][-1]["fingerprint"], 4)
        assert cluster.run_cli("audit", "replay", "--round", 1, "--last-round", last_round + 2)["matches"]
        assert list_rejected_files(cluster) == []


def test_watch_and_dates_cover_the_rounds_of_version_1(upgraded_cluster):
    client, model = upgraded_cluster.get_client(), upgraded_cluster.run_round()
    results = upgraded_cluster.run_cli("audit", "watch", "--once")
    assert sorted(item["round"] for item in results) == list(range(model.round_number + 1))
    assert client.get_model(at=model.closed_at).round_number == model.round_number
    with pytest.raises(RefusedError, match="have no times"):
        client.get_model(at=model.closed_at - 1)
    assert client.select_rounds(since=model.closed_at - 1) == range(1, model.round_number + 1)


@pytest.fixture
def upgraded_cluster(tmp_path):
    with tarfile.open(FIXTURE_DIRECTORY / "0.1.0.tar.xz") as archive:
        archive.extractall(tmp_path, filter="tar")
    with open_cluster(tmp_path / "cluster") as cluster:
        cluster.start()
        yield cluster


def resubmit_update(cluster, round_number, member, parent, **options):
    tensors = cluster.get_client().get_update(round_number, member).tensors
    return cluster.get_client(member).submit_update(tensors, parent=parent, timeout=TIMEOUT, **options)


def test_saved_version_1_model_names_the_parent(upgraded_cluster, tmp_path):
    cluster, client = upgraded_cluster, upgraded_cluster.get_client("member-00")
    for number in (2, 3):
        client.get_model(number).save(tmp_path / f"model-{number}")
    update = cluster.create_update("member-00", 5)
    with pytest.raises(RefusedError):
        client.submit_update(update, parent=tmp_path / "model-2", timeout=TIMEOUT)
    with pytest.raises(RefusedError, match="round 3, where it started from another model"):
        resubmit_update(cluster, 3, "member-00", tmp_path / "model-3")
    assert client.submit_update(update, parent=tmp_path / "model-3", timeout=TIMEOUT).round_number == 5


def test_update_revoked_under_version_1_is_refused_even_on_its_own_parent(upgraded_cluster, tmp_path):
    execute_proposal(upgraded_cluster, "--rollback", 1)
    upgraded_cluster.get_client().get_model().save(tmp_path / "parent")
    with pytest.raises(RefusedError, match="round 2, where it was revoked"):
        resubmit_update(upgraded_cluster, 2, "member-00", tmp_path / "parent")
    with pytest.raises(RefusedError, match="that of round 2, which became an input of a model"):
        resubmit_update(upgraded_cluster, 2, "member-01", tmp_path / "parent")
    assert upgraded_cluster.run_round().round_number == 6


def test_round_repeated_after_a_rollback_to_version_1_gives_the_same_bytes(upgraded_cluster, tmp_path):
    cluster, auditor = upgraded_cluster, upgraded_cluster.get_client()
    cluster.run_round()
    execute_proposal(cluster, "--rollback", 2)
    auditor.get_model().save(tmp_path / "parent")
    for member in cluster.members:
        resubmit_update(cluster, 3, member, tmp_path / "parent", skip_checks=True)
    expected, model = auditor.get_model(3), auditor.wait_for_model(7, TIMEOUT)
    assert (model.manifest.parent, bytes(model.payload)) == (
        expected.manifest.parent,
        bytes(expected.payload),
    )
    assert model.fingerprint != expected.fingerprint
    assert cluster.run_cli("audit", "replay", "--round", 7)["fingerprint"] == model.fingerprint
    cluster.run_cli("audit", "export", "--round", 7, "--output", tmp_path / "bundle")
    arguments = (tmp_path / "bundle", "--genesis", cluster.directory / "genesis.json", "--json")
    assert run_cli("audit", "verify", *arguments).json["fingerprint"] == model.fingerprint
    # Each of those updates now has two fingerprints.
    assert cluster.run_cli("audit", "impact", "--round", 3, "--member", "member-01")["rounds"] == [3, 5, 7]
    cluster.get_client("member-01").revoke_update(3, "wrong data set", timeout=TIMEOUT)
    for number in (3, 7):
        updates = auditor.get_round(number).updates
        assert [item.member for item in updates if item.revoked_index] == ["member-01"]


def test_unreadable_files_are_noticed(directory):
    data_directory = directory / "cluster" / "data"
    shard_path = next(data_directory.glob("member-01-storage-0/shards/*/*.shard"))
    for path in (shard_path, data_directory / "member-01-validator" / "ledger.sqlite"):
        with path.open("r+b") as file:
            file.write(b"another format")
    with open_cluster(directory / "cluster") as cluster:
        cluster.start()
        messages = "".join(list_rejected_files(cluster))
    assert shard_path.name in messages and "ledger.sqlite" in messages
