"""`fedvault cluster`, `serve` and `demo`."""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
from contextlib import suppress
from functools import partial
from pathlib import Path

import pytest

from fedvault.local_cluster.creation import create_local_member
from fedvault.local_cluster.ports import reserve_ports
from fedvault.local_cluster.temporary import guard_cluster
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import SMALL_MODEL, THREE_AGGREGATORS, run_cli, wait_until, write_small_layout
from tests.cluster.runbooks import open_runbook


def get_processes(directory):
    return {
        item["name"]: item for item in run_cli("cluster", "status", directory, "--json").json["processes"]
    }


def list_pids(directory):
    """Return every live process whose command line names `directory`."""
    pids = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):
            if bytes(directory) in path.read_bytes():
                pids.append(int(path.parent.name))
    return pids


def test_cluster_life_cycle(tmp_path):
    directory, name = tmp_path / "my cluster", "member-01-storage-3"
    with reserve_ports(25) as base_port, guard_cluster(directory):
        run_cli(
            "cluster", "init", directory, "--model", SMALL_MODEL, "--members", 4, "--base-port", base_port
        )
        assert {(item["state"], item["pid"]) for item in get_processes(directory).values()} == {
            ("down", None)
        }
        run_cli("cluster", "start", directory.name, cwd=tmp_path)
        before = get_processes(directory)
        assert [item["role"] for item in before.values()].count("aggregator") == 4
        assert (len(before), {item["state"] for item in before.values()}) == (25, {"ready"})
        assert (
            run_cli("round", "show", "--home", directory / "auditors/auditor-0", "--json").json["round"] == 1
        )

        os.kill(before[name]["pid"], signal.SIGKILL)
        wait_until(lambda: get_processes(directory)[name]["state"] == "down")
        result = run_cli("cluster", "start", directory, "--json").json
        assert result == {"started": [name], "already_running": [key for key in before if key != name]}
        after = get_processes(directory)
        assert [key for key in before if before[key]["pid"] != after[key]["pid"]] == [name]

        for role in ("validator", "storage-0"):
            arguments = (
                "--home",
                directory / "members/member-00",
                "--data-directory",
                directory / f"data/member-00-{role}",
            )
            assert "running server" in run_cli("serve", role, *arguments, expected_status=2).stderr
        assert "no process" in run_cli("cluster", "start", directory, "member-09", expected_status=2).stderr

        os.kill(after[name]["pid"], signal.SIGSTOP)
        run_cli("cluster", "stop", directory)
        wait_until(lambda: not {item["pid"] for item in after.values()} & set(list_pids(directory)))
        for path in directory.glob("logs/*.log"):
            entries = [json.loads(line) for line in path.read_text().splitlines()]
            assert (entries[-1]["process"], entries[-1]["message"]) == (path.stem, "stopped")
        secrets = [bytes.fromhex(path.read_text()) for path in directory.glob("members/*/keys/*")]
        stored = b"".join(path.read_bytes() for path in directory.glob("data/**/*") if path.is_file())
        assert not any(secret in stored or secret.hex().encode() in stored for secret in secrets)


def test_start_follows_governance(create_cluster):
    cluster = create_cluster(5, aggregation=THREE_AGGREGATORS)
    addresses = [f"127.0.0.1:{port}" for port in cluster.spare_ports]

    def start_cluster(*names):
        return set(run_cli("cluster", "start", cluster.directory, *names, "--json").json["started"])

    added = cluster.run_cli("governance", "add-node", addresses[0], home="member-00")["node"]
    assert start_cluster(added) == {added}

    replaced = cluster.select_processes(["member-01-storage-1"])[0]
    cluster.kill(replaced.name)
    cluster.run_cli("node", "declare-lost", replaced.name, home="member-01")
    replacement = cluster.run_cli("governance", "add-node", replaced.address, home="member-01")["node"]
    # A lost node returns, and serves its shards, only if it runs. Its member's servers share their port.
    assert start_cluster() == {replaced.name, replacement}

    # The cluster is stopped before it has started these, so only the servers' caches name them.
    create_local_member(cluster, "member-05", "region-f", 1, cluster.spare_ports[2])
    shutil.copy(cluster.genesis_path, cluster.get_home("member-05"))
    cluster.run_cli("governance", "set-address", "storage-0", addresses[1], home="member-02")
    retired = cluster.genesis.config.aggregators[0]
    public_file = cluster.get_home("member-05") / "public.json"
    execute_proposal(
        cluster, "--add", public_file, "--remove-aggregator", retired, "--add-aggregator", "member-05"
    )
    wait_until(lambda: "member-05" in (cluster.get_data_directory(added) / "head").read_text("latin-1"))
    running = set(cluster.list_names())
    cluster.stop()
    cluster.delete_from_home("auditor-0", "cache")
    joined = {f"member-05-{role}" for role in ("validator", "storage-0", "aggregator")}
    assert start_cluster() == running - {f"{retired}-aggregator"} | joined
    processes = get_processes(cluster.directory)
    assert {item["state"] for item in processes.values()} == {"ready"}
    assert processes["member-02-storage-0"]["address"] == addresses[1]
    assert cluster.run_round().round_number == 1


def test_start_follows_governance_while_the_auditor_is_suspended(cluster):
    execute_proposal(cluster, "--suspend", "auditor-0")
    address = f"127.0.0.1:{cluster.spare_ports[0]}"
    added = cluster.run_cli("governance", "add-node", address, home="member-00")["node"]
    assert run_cli("cluster", "start", cluster.directory, "--timeout", 60, "--json").json["started"] == [
        added
    ]
    assert {item["state"] for item in get_processes(cluster.directory).values()} == {"ready"}


def test_start_does_not_wait_for_a_running_process_that_the_ledger_refuses(create_cluster):
    cluster = create_cluster(aggregation=THREE_AGGREGATORS)
    retired = cluster.genesis.config.aggregators[0]
    name = f"{retired}-aggregator"
    cluster.kill(name)
    execute_proposal(cluster, "--remove-aggregator", retired)
    run_cli("cluster", "start", cluster.directory, name, "--no-wait")
    assert run_cli("cluster", "start", cluster.directory, "--timeout", 30, "--json").json["started"] == []
    assert get_processes(cluster.directory)[name]["state"] == "recovering"


def test_start_names_a_port_that_is_in_use(create_cluster):
    cluster, name = create_cluster(start=False), "member-02-storage-0"
    (process,) = cluster.select_processes([name])
    host, port = process.address.split(":")
    with socket.create_server((host, int(port))):
        error = run_cli("cluster", "start", cluster.directory, name, "--json", expected_status=4).json
    assert f"{name} exited: another program uses {process.address}" in error["message"]


def test_concurrent_starts_run_each_process_once(create_cluster):
    cluster = create_cluster(start=False)
    names = cluster.list_names("validator")
    command = [sys.executable, "-m", "fedvault", "cluster", "start", cluster.directory, *names]
    assert [process.wait() for process in [subprocess.Popen(command) for _ in range(3)]] == [0, 0, 0]
    assert [cluster.read_log(name).count('"starting"') for name in names] == [1, 1, 1, 1]


def test_rolling_restart_fails_no_round(create_cluster):
    """Each member is stopped while the others submit. It then restarts, and submits last."""
    cluster = create_cluster()
    for round_number, restarted in enumerate(cluster.members, 1):
        names, parent = cluster.list_names(member=restarted), cluster.get_client().get_model()
        *others, last = sorted(cluster.members, key=restarted.__eq__)
        for index, member in enumerate([*others, last]):
            if index == 1:
                cluster.stop(*names)
            if member == last:
                cluster.start(*names)
            cluster.get_client(member).submit_update(
                cluster.create_update(member, round_number, parent), round_number
            )
        model = cluster.get_client().wait_for_model(round_number, timeout=180)
        assert [item.member for item in model.manifest.inputs] == cluster.members
    assert cluster.get_client().list_evidence() == []


def test_cluster_restarts_with_a_lost_node_and_recovers_from_two_lost_vote_logs(cluster):
    model = cluster.run_round()
    cluster.run_cli("node", "declare-lost", "member-00-storage-0", home="member-00")
    cluster.stop()
    for name in ("member-01-validator", "member-02-validator"):
        cluster.wipe(name)
    error = run_cli("cluster", "start", cluster.directory, "--timeout", 3, "--json", expected_status=4).json
    assert error["error"] == "timeout"
    for name in ("member-01-validator", "member-02-validator"):
        assert wait_until(partial(cluster.get_status, name)).state == "recovering"
    cluster.stop(*cluster.list_names("validator"))
    with open_runbook(cluster, "More than f vote logs are lost") as runbook:
        for name in ("member-01-validator", "member-02-validator"):
            run_cli(*runbook.get_arguments("validator recover", {"DIR": cluster.get_data_directory(name)}))
        cluster.start()
        assert cluster.run_round().manifest.parent == model.fingerprint
        findings = runbook.run("doctor --acknowledge", expected_status=None)["findings"]
        assert "acknowledge" in {item["check"] for item in findings}


def build_demo_arguments(tmp_path, round_count):
    layout = write_small_layout(tmp_path, 512)
    return [
        "demo",
        "--members",
        "4",
        "--rounds",
        str(round_count),
        "--layout",
        layout,
        "--directory",
        tmp_path / "demo",
    ]


@pytest.mark.parametrize(("options", "privacy"), [([], "masked"), (["--privacy", "plaintext"], "plaintext")])
def test_demo_shows_the_promises_and_leaves_nothing(tmp_path, options, privacy):
    result = run_cli(*build_demo_arguments(tmp_path, 2), *options, "--json")
    assert {model["privacy"] for model in result.json["models"]} == {privacy}
    masked_line_counts = [result.stderr.count(text) for text in ("replayed it bit for bit", "Privacy: ")]
    assert masked_line_counts == ([2, 1] if privacy == "masked" else [0, 0])
    assert [len(model["inputs"]) for model in result.json["models"]] == [4, 3]
    assert all(
        f"{heading}: " in result.stderr for heading in ("Conflict", "Revocation", "Node loss", "Audit")
    )
    assert not (tmp_path / "demo").exists()
    wait_until(lambda: not list_pids(tmp_path / "demo"))


def test_demo_keeps_running(tmp_path):
    with guard_cluster(tmp_path / "demo"):
        run_cli(*build_demo_arguments(tmp_path, 1), "--keep-running")
        assert {item["state"] for item in get_processes(tmp_path / "demo").values()} == {"ready"}


@pytest.mark.parametrize(
    ("send_signal", "signal_number", "last_line"),
    [
        (os.killpg, signal.SIGINT, "Round 1"),
        (os.killpg, signal.SIGTERM, "Founding"),
        (os.kill, signal.SIGKILL, "Round 1"),
    ],
)
def test_interrupted_demo_leaves_nothing(tmp_path, send_signal, signal_number, last_line):
    directory = tmp_path / "demo"
    directory.mkdir()
    command = [sys.executable, "-m", "fedvault", *build_demo_arguments(tmp_path, 1000)]
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True, "start_new_session": True}
    with subprocess.Popen(command, **options) as demo:
        assert any(line.startswith(last_line) for line in demo.stdout)
        assert list_pids(directory)
        send_signal(demo.pid, signal_number)
        assert "Traceback" not in demo.communicate()[1]
    assert demo.returncode == (-signal.SIGKILL if signal_number == signal.SIGKILL else 130)
    wait_until(lambda: not list_pids(directory))
    assert list(directory.iterdir()) == []


def test_demo_checks_the_free_disk_and_spares_existing_files(tmp_path):
    error = run_cli(
        *build_demo_arguments(tmp_path, 10**6),
        "--layout",
        write_small_layout(tmp_path, 10**6),
        "--json",
        expected_status=4,
    ).json
    assert (error["error"], "of disk" in error["message"]) == ("no_capacity", True)
    assert not (tmp_path / "demo").exists()
    run_cli("demo", "--directory", tmp_path, expected_status=2)
    assert (tmp_path / "layout.json").exists()
