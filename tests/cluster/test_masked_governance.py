"""Proposals and key rotations of masked tasks, through the CLI of a running cluster."""

import shutil
import subprocess
import sys
from contextlib import ExitStack

import numpy as np
import pytest
from safetensors.numpy import load_file

from tests.cluster.governance_support import (
    approve_proposal,
    complete_key_rotation,
    create_inspector,
    execute_proposal,
    read_head,
)
from tests.cluster.harness import SMALL_MODEL, TIMEOUT, copy_home, run_cli
from tests.cluster.runbooks import open_runbook
from tests.support.masked_rounds import MASKED, MaskedRound

PROPOSER = "member-00"


def start_new_processes(cluster):
    return run_cli("cluster", "start", cluster.directory, "--json").json["started"]


def check_masked_round(cluster, task="default"):
    masked_round = MaskedRound(cluster, task)
    masked_round.submit_others()
    masked_round.check_model()


def propose_changes(cluster, *options, expected_status=0):
    arguments = ("governance", "propose", "--task", "default", "--reason", "test", *options)
    return run_cli(*arguments, "--home", cluster.get_home(PROPOSER), expected_status=expected_status)


def prepare_inspector(stack, cluster, runbook, name, port):
    """Create a neutral inspector as the runbook says. Return its public file, and its server's starter."""
    home = cluster.get_inspector_home(name)
    replacements = {"~/notary": home, "notary": name, "HOST": "127.0.0.1", "PORT": port}
    run_cli(*runbook.get_arguments("found inspector", replacements))
    shutil.copy(cluster.genesis_path, home)
    arguments = runbook.get_arguments(
        "serve inspector", replacements | {"DIR": cluster.directory / "data" / name}
    )

    def start_server():
        server = stack.enter_context(subprocess.Popen([sys.executable, "-m", "fedvault", *arguments]))
        stack.callback(server.kill)

    return home / "public.json", start_server


@pytest.mark.plaintext("it masks an existing task")
def test_proposal_admits_inspectors_and_masks_the_task_from_its_next_round(cluster, tmp_path):
    result = propose_changes(cluster, "--privacy", "masked", expected_status=2)
    assert 'privacy = "plaintext"' in result.stderr
    with ExitStack() as stack, open_runbook(cluster, "Masking a task", home=PROPOSER) as runbook:
        inspectors = {
            f"{name}.json": prepare_inspector(stack, cluster, runbook, name, port)
            for name, port in zip(("notary", "registry", "university"), cluster.spare_ports, strict=False)
        }
        status = runbook.run("governance propose", {name: path for name, (path, _) in inspectors.items()})
        result = run_cli("governance", "show", status["number"], "--home", cluster.get_home(PROPOSER))
        assert "Readers of later updates: no single organization." in result.stdout
        approve_proposal(cluster, status)
        for _, start_server in inspectors.values():
            start_server()
        execute_proposal(cluster, "--set", "initial_bound", "0.75")
        assert cluster.run_round().manifest.privacy == "plaintext"
        check_masked_round(cluster)

    status = cluster.run_cli("governance", "status", home="notary")
    values = [status["parameters"][name] for name in ("privacy", "initial_bound", "replayer")]
    assert values == ["masked", 0.75, "auditor-0"] and status["update_readers"] == []
    arguments = ("model", "get", "--home", cluster.get_home("notary"), "--output", tmp_path)
    assert "is an inspector, which has no decryption key" in run_cli(*arguments, expected_status=2).stderr
    for privacy, message in (("masked", "already masked"), ("plaintext", "never becomes plaintext")):
        assert message in propose_changes(cluster, "--privacy", privacy, expected_status=2).stderr


def test_auditor_opens_an_update_only_after_its_investigation(create_cluster, tmp_path):
    cluster, path = create_cluster(aggregation=MASKED), tmp_path / "opened.safetensors"
    masked_round = MaskedRound(cluster)
    masked_round.submit_others()
    masked_round.check_model()
    replacements = {"ROUND": 1, "MEMBER": "member-03", "AUDITOR": "auditor-0", "FILE": path}
    with open_runbook(cluster, "Investigating a masked update", replacements) as runbook:
        status = runbook.run("governance propose", home=PROPOSER)
        runbook.run("update open", expected_status=3)
        approve_proposal(cluster, status)
        runbook.run("update open")
        runbook.run("update open", {"MEMBER": "member-02"}, expected_status=3)
    own = cluster.get_client("member-03").open_update(1, timeout=TIMEOUT).tensors
    np.testing.assert_equal(load_file(path), dict(own))


def test_new_task_is_masked_like_default_unless_the_proposal_says_plaintext(create_cluster):
    cluster = create_cluster(aggregation=MASKED)
    execute_proposal(cluster, "--create-task", "inherited", "--model", SMALL_MODEL)
    options = ("--create-task", "plain", "--model", SMALL_MODEL, "--set", "rule", "mean")
    assert 'privacy = "plaintext"' in propose_changes(cluster, *options, expected_status=2).stderr
    execute_proposal(cluster, *options, "--privacy", "plaintext")
    for task, privacy in (("inherited", "masked"), ("plain", "plaintext")):
        cluster.get_client(task=task).wait_for_model(0, timeout=TIMEOUT)
        assert cluster.run_round(task=task).manifest.privacy == privacy


@pytest.mark.parametrize("name", ["inspector-0", "member-01"])
def test_rounds_continue_while_the_only_inspector_changes_its_keys_and_address(create_cluster, name):
    cluster = create_cluster(aggregation=MASKED | {"inspectors": [name], "accept_reading_inspectors": True})
    masked_round = MaskedRound(cluster)
    masked_round.submit_updates(cluster.members[:2])
    cluster.run_cli("keys", "rotate", "inspector", "admin", "client", home=name)
    keys = {item["name"]: item["is_in_home"] for item in cluster.run_cli("keys", "list", home=name)}
    assert keys["inspector"] and all(keys.values())
    (process,) = cluster.list_names("inspector")
    cluster.restart(process)
    masked_round.submit_updates(cluster.members[2:])
    masked_round.check_model()

    port = cluster.spare_ports[0]
    cluster.run_cli("governance", "set-address", "inspector", f"127.0.0.1:{port}", home=name)
    cluster.stop(process)
    assert start_new_processes(cluster) == [process]
    for home, directions in ((name, ["outbound", "inbound"]), ("member-03", ["outbound"])):
        rules = cluster.run_cli("firewall", home=home)["rules"]
        assert [rule["direction"] for rule in rules if rule["port"] == port] == directions
    check_masked_round(cluster)

    cluster.run_cli(
        "governance", "set-address", "all", address := f"127.0.0.1:{cluster.spare_ports[1]}", home=name
    )
    assert read_head(cluster).config.active_inspectors[name].endpoint.address == address


def test_trainer_that_rotates_its_decryption_key_in_mid_round_masks_with_the_pinned_one(create_cluster):
    cluster = create_cluster(aggregation=MASKED)
    masked_round = MaskedRound(cluster)
    masked_round.submit_updates(cluster.members[:2])
    for name in cluster.members[1:3]:
        cluster.run_cli("keys", "rotate", "decryption", home=name)
    masked_round.submit_updates(cluster.members[2:])
    masked_round.check_model()
    complete_key_rotation(cluster)
    check_masked_round(cluster)


def test_inspectors_rotated_key_serves_the_open_rounds_of_all_tasks(create_cluster):
    cluster = create_cluster(aggregation=MASKED)
    execute_proposal(cluster, "--create-task", "second", "--model", SMALL_MODEL)
    cluster.get_client(task="second").wait_for_model(0, timeout=TIMEOUT)
    open_round = MaskedRound(cluster, "second")
    open_round.submit_updates(cluster.members[:2])
    cluster.run_cli("keys", "rotate", "inspector", home="inspector-0")
    for _ in range(2):
        check_masked_round(cluster)
    open_round.submit_updates(cluster.members[2:])
    open_round.check_model()


def test_inspector_returns_from_a_backup_or_is_replaced(create_cluster, tmp_path):
    cluster, name = create_cluster(aggregation=MASKED), "inspector-0"
    backup = copy_home(cluster.get_home(name), tmp_path / "backup", "cache")
    cluster.wipe(name)
    cluster.delete_from_home(name)
    copy_home(backup, cluster.get_inspector_home(name))
    cluster.start(name)
    check_masked_round(cluster)

    MaskedRound(cluster).submit_updates(cluster.members[:1])
    cluster.kill(name)
    options = ("--remove-inspector", name, "--add", create_inspector(cluster, "auditor-0"))
    assert (
        "auditor-0 can read every masked update"
        in propose_changes(cluster, *options, expected_status=2).stderr
    )
    replacements = {"NAME": name, "successor.json": [options[-1], "--accept-risks"]}
    with open_runbook(cluster, "Replacing an inspector", replacements, PROPOSER) as runbook:
        approve_proposal(cluster, runbook.run("governance propose"))
    assert start_new_processes(cluster) == ["auditor-0-inspector"]
    assert read_head(cluster).state.round.number == 3
    assert cluster.run_cli("governance", "status")["update_readers"] == ["auditor-0"]
    check_masked_round(cluster)


def test_erasure_covers_an_adapter_under_each_of_its_masks(create_cluster):
    cluster, name = create_cluster(aggregation=MASKED, allow_erasure=True), "member-03"
    client, update = cluster.get_client(name), cluster.create_update(name, 1)
    fingerprints = []
    for _ in range(2):
        fingerprints.append(
            client.submit_update(update, parent=client.get_model(), timeout=TIMEOUT).fingerprint
        )
        execute_proposal(cluster, "--rollback", 0)
    status = execute_proposal(cluster, "--erase", 1, name)
    assert len(set(fingerprints)) == 2
    assert [change["fingerprint"] for change in status["changes"]] == fingerprints[::-1]
