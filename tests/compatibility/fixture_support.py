"""Opens a release's fixture, and compares a cluster with what that release recorded."""

import json
import re
import tarfile

from tests.compatibility.write_fixture import FIXTURE_DIRECTORY, describe_history

REJECTED_FILE_PATTERN = "discarding|is damaged"
MASKING_KEY_PATTERNS = (
    r"(/tasks/\w+)?/(models|rounds/model)/(norms|privacy)",
    "/(rollback|rounds|task)/(is_proof_only|rounds/(audits|failure|privacy))",
)
# For each release, the paths of the keys that its history and reports have gained. A list adds no component.
ADDED_KEY_PATTERNS = {
    "0.1.0": (
        "/records/details",
        "/rounds/(audits|closed_at|parent_round|rolled_back_index|updates/erased_index)",
        "/tasks",
        "/updates/task",
        *MASKING_KEY_PATTERNS,
    ),
    "0.2.0": (
        "/(certificate|evidence|record)/(ancestry|warnings)",
        "/(rollback|rounds|task)/(rounds/ancestry|rounds/is_model_unreadable|warnings)",
        "/(rollback|rounds|task)/rounds/is_ended_by_exclusion",
        r"/tasks/\w+/(metrics|models|updates)/task",
        r"/tasks/\w+/(metrics|summaries)/(has_abandoned_origin|revoked_input_count)",
        r"/tasks/\w+/metrics/(is_disputed|rolled_back_index)",
        r"/tasks/\w+/models/(has_quorum|outcomes|revoked_inputs|rollbacks|warnings)",
        "/updates/task",
        *MASKING_KEY_PATTERNS,
    ),
    "0.3.0": MASKING_KEY_PATTERNS,
    "0.4.0": (),
}
# Each description that a release recorded, and today's JSON text for it.
CHANGED_TEXTS = {
    '"end the current[^"]*"(?!, "if the task has finished)': (
        r'\g<0>, "if the task has finished, this only becomes its final model"'
    ),
    'min_weight_share = [0-9.]+(?=")': r"\g<0>, privacy = plaintext",
    "read every past and future update": "read all past and future plaintext updates",
}


def extract_fixture(version, directory):
    with tarfile.open(FIXTURE_DIRECTORY / f"{version}.tar.xz") as archive:
        archive.extractall(directory, filter="tar")
    return directory


def read_expected(directory):
    text = (directory / "expected.json").read_text()
    for pattern, replacement in CHANGED_TEXTS.items():
        text = re.sub(pattern, replacement, text)
    return json.loads(text)


def list_rejected_files(cluster):
    """Return the log lines about unreadable files. Servers replace those, so a read does not show them."""
    for name in cluster.list_names("storage"):
        cluster.run_cli("storage", "scrub", "--node", name)
    lines = (line for name in cluster.list_names() for line in cluster.read_log(name).splitlines())
    return [line for line in lines if re.search(REJECTED_FILE_PATTERN, line)]


def remove_added_keys(value, release, path=""):
    """Return the JSON `value` without the keys that ADDED_KEY_PATTERNS matches for `release`."""
    if isinstance(value, dict):
        return {
            key: remove_added_keys(item, release, f"{path}/{key}")
            for key, item in value.items()
            if not re.fullmatch("|".join(ADDED_KEY_PATTERNS[release]), f"{path}/{key}")
        }
    return [remove_added_keys(item, release, path) for item in value] if isinstance(value, list) else value


def check_upgraded_cluster(cluster, expected):
    """Assert that the running cluster of release 0.1 has its `expected` history, and continues."""
    history = describe_history(cluster, 3, len(expected["records"]))
    assert remove_added_keys(history, "0.1.0") == expected
    assert cluster.run_round().round_number == 5
    assert cluster.run_cli("audit", "replay", "--round", 1, "--last-round", 5)["matches"]
    assert list_rejected_files(cluster) == []
