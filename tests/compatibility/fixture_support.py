"""Opens a release's fixture, and compares a cluster with what that release recorded."""

import json
import re
import tarfile

from tests.compatibility.write_fixture import FIXTURE_DIRECTORY, describe_history

REJECTED_FILE_PATTERN = "discarding|is damaged"
# For each release, the paths of the keys that `describe_history` has gained since. A list adds no component.
ADDED_KEY_PATHS = {
    "0.1.0": {
        "/records/details",
        "/rounds/audits",
        "/rounds/closed_at",
        "/rounds/parent_round",
        "/rounds/rolled_back_index",
        "/rounds/updates/erased_index",
        "/tasks",
    },
    "0.2.0": set(),
}


def extract_fixture(version, directory):
    with tarfile.open(FIXTURE_DIRECTORY / f"{version}.tar.xz") as archive:
        archive.extractall(directory, filter="tar")
    return directory


def read_expected(directory):
    return json.loads((directory / "expected.json").read_text())


def list_rejected_files(cluster):
    """Return the log lines about unreadable files. Servers replace those, so a read does not show them."""
    for name in cluster.list_names("storage"):
        cluster.run_cli("storage", "scrub", "--node", name)
    lines = (line for name in cluster.list_names() for line in cluster.read_log(name).splitlines())
    return [line for line in lines if re.search(REJECTED_FILE_PATTERN, line)]


def remove_added_keys(value, release, path=""):
    """Return the JSON `value` without the keys that ADDED_KEY_PATHS names for `release`."""
    if isinstance(value, dict):
        return {
            key: remove_added_keys(item, release, f"{path}/{key}")
            for key, item in value.items()
            if f"{path}/{key}" not in ADDED_KEY_PATHS[release]
        }
    return [remove_added_keys(item, release, path) for item in value] if isinstance(value, list) else value


def check_upgraded_cluster(cluster, expected):
    """Assert that the running cluster of release 0.1 has its `expected` history, and continues."""
    history = describe_history(cluster, 3, len(expected["records"]))
    assert remove_added_keys(history, "0.1.0") == expected
    assert cluster.run_round().round_number == 5
    assert cluster.run_cli("audit", "replay", "--round", 1, "--last-round", 5)["matches"]
    assert list_rejected_files(cluster) == []
