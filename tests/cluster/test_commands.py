"""The members' and auditors' commands, with their JSON results and exit statuses."""

import os

import pytest

from fedvault import Client
from fedvault.shards.fingerprints import compute_fingerprint
from tests.cluster.harness import ADAPTERS, SMALL_MODEL, run_cli

TRAINED = ADAPTERS / "llama_f32" / "trained"
EARLIER_CHECKPOINT = ADAPTERS / "llama_f32" / "trainer_output" / "checkpoint-2"
DIVERGED = ADAPTERS / "llama_f32" / "diverged"


@pytest.mark.plaintext("a round excludes a non-finite update")
def test_round_through_the_commands(create_cluster, tmp_path):
    cluster = create_cluster(5)
    sender, revoker, diverged, *others = cluster.members

    def get_error(*arguments, home=sender, expected_status=3):
        return cluster.run_cli(*arguments, home=home, expected_status=expected_status)["error"]

    initial = cluster.run_cli("model", "get", "--output", tmp_path / "parent", home=sender)
    assert (initial["round"], initial["fingerprint"]) == (0, cluster.genesis.model_fingerprint.hex())
    certificate = cluster.run_cli("submit", TRAINED, "--parent", tmp_path / "parent", home=sender)
    assert certificate.keys() == {"task", "round", "member", "fingerprint", "ledger_index"}
    assert cluster.run_cli("submit", TRAINED, "--round", 1, home=sender) == certificate
    assert get_error("submit", EARLIER_CHECKPOINT, "--round", 1) == "conflict"
    assert cluster.run_cli("evidence", "list") == []
    assert get_error("submit", EARLIER_CHECKPOINT, "--round", 1, "--skip-checks") == "conflict"
    (evidence,) = cluster.run_cli("evidence", "list")
    assert (evidence["kind"], evidence["member"], evidence["round"]) == ("conflicting_updates", sender, 1)
    assert get_error("submit", TRAINED, "--round", 2, home=revoker) == "round_not_open"
    assert get_error("submit", TRAINED, "--round", 1, home="auditor-0") == "unauthorized"
    for number, phrase in [(1, "--wait"), (5, "the current round is 1")]:
        arguments = ("model", "get", "--round", number, "--output", tmp_path / "early")
        error = cluster.run_cli(*arguments, expected_status=3)
        assert (error["error"], phrase in error["message"]) == ("not_found", True)
    with Client(cluster.get_home(sender)) as client:
        assert client.submit_update(TRAINED, parent=client.get_model()).to_json() == certificate
    waiting = ("model", "get", "--round", 1, "--wait", "--output")
    assert get_error(*waiting, tmp_path / "early", "--timeout", 0.5, expected_status=4) == "timeout"
    assert not (tmp_path / "early").exists()

    cluster.run_cli("submit", TRAINED, "--round", 1, home=revoker)
    revocation = cluster.run_cli("revoke", "--round", 1, "--reason", "wrong data set", home=revoker)
    assert get_error("submit", DIVERGED, "--round", 1, home=diverged, expected_status=2) == "invalid_input"
    cluster.run_cli("submit", DIVERGED, "--round", 1, "--skip-checks", home=diverged)
    current = cluster.run_cli("round", "show")
    assert (current["round"], current["state"], current["model"]) == (1, "open", None)
    assert [item["revoked_index"] for item in current["updates"]] == [None, revocation["ledger_index"], None]
    for member in others:
        cluster.run_cli("submit", TRAINED, "--round", 1, home=member)

    manifest = cluster.run_cli(*waiting, tmp_path / "global", home=sender)
    assert [item["member"] for item in manifest["inputs"]] == [sender, *others]
    assert manifest["excluded"] == [{"member": diverged, "reason": "non_finite"}]
    weights = (tmp_path / "global" / "adapter_model.safetensors").read_bytes()
    assert compute_fingerprint(weights).hex() == manifest["fingerprint"]
    get_update = ("update", "get", "--round", 1, "--member", sender, "--output", tmp_path / "update")
    assert get_error(*get_update, home=revoker) == "unauthorized"
    assert cluster.run_cli(*get_update) == certificate
    assert compute_fingerprint((tmp_path / "update").read_bytes()).hex() == certificate["fingerprint"]
    log = cluster.run_cli("ledger", "log")
    assert [entry["index"] for entry in log] == list(range(len(log)))
    assert log[certificate["ledger_index"]]["member"] == sender
    prefix = cluster.run_cli("ledger", "log", "--validator", sender)
    assert prefix and prefix == log[: len(prefix)]

    text = run_cli("round", "show", 1, env=os.environ | {"FEDVAULT_HOME": str(cluster.get_home())}).stdout
    assert manifest["fingerprint"] in text
    assert "excluded: non_finite" in text
    assert f"revoked at index {revocation['ledger_index']}" in text


def test_submission_without_a_cluster_exits_4(create_cluster):
    cluster = create_cluster(start=False)
    arguments = ("submit", SMALL_MODEL, "--round", 1, "--timeout", 0.5)
    assert cluster.run_cli(*arguments, home="member-00", expected_status=4)["error"] in (
        "timeout",
        "no_quorum",
    )
