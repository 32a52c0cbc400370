"""The current code opens the homes, data directories and exports that each release wrote."""

import json
import re
import tarfile

import pytest

from tests.cluster.harness import run_cli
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
        expected["rounds"] = [{"rolled_back_index": None} | item for item in expected["rounds"]]
        assert describe_history(cluster, last_round, len(expected["records"])) == expected
        manifest = cluster.run_round().manifest
        assert (manifest.parent, len(manifest.inputs)) == (expected["models"][-1]["fingerprint"], 4)
        assert cluster.run_cli("audit", "replay", "--round", 1, "--last-round", last_round + 2)["matches"]
        assert list_rejected_files(cluster) == []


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
