"""The scripts of benchmarks/distributed, with every host on loopback."""

import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from benchmarks.distributed import activity, link
from benchmarks.distributed.consortium import found_consortium
from fedvault.home.directory import Home
from fedvault.local_cluster.directory import ClusterDirectory
from fedvault.local_cluster.ports import HOST, reserve_ports
from tests.cluster.harness import TIMEOUT, write_small_layout

ROLES = ["auditor", "member", "member", "member", "member", "trainer"]


@pytest.fixture
def roles():
    return ROLES


@pytest.fixture
def run_hosts(pytestconfig, roles):
    def run_host(name, index, arguments):
        command = [sys.executable, "-m", f"benchmarks.distributed.{name}", "--role", roles[index]]
        command += ["--hosts", ",".join([HOST] * len(roles)), "--index", index, "--listen-host", HOST]
        command += ["--base-port", base_port, "--timeout", TIMEOUT, *arguments]
        return subprocess.run(
            list(map(str, command)),
            cwd=pytestconfig.rootpath,
            capture_output=True,
            text=True,
            timeout=4 * TIMEOUT,
        )

    with reserve_ports(1 + 6 * len(roles)) as base_port, ThreadPoolExecutor(len(roles)) as executor:
        yield lambda name, get_arguments: list(
            executor.map(lambda index: run_host(name, index, get_arguments(index)), range(len(roles)))
        )


@pytest.fixture
def run_rounds(run_hosts, tmp_path):
    options = ["--layout", write_small_layout(tmp_path, 2**14), "--output-directory", tmp_path / "output"]
    return lambda get_arguments: run_hosts(
        "rounds", lambda index: [*options, "--directory", tmp_path / f"host-{index}", *get_arguments(index)]
    )


def test_separate_hosts_run_checked_rounds_with_realistic_traffic(run_rounds, tmp_path):
    arguments = ["--trainers", 6, "--fault", 3, "KILL", 0, "member-01-storage-0", 0, "0.5x2"]
    hosts = run_rounds(lambda index: arguments)
    assert [(host.returncode, host.stderr) for host in hosts if host.returncode] == []
    assert "6 trainers, 4 validators" in hosts[0].stdout and not any(host.stdout for host in hosts[1:])
    results = list(map(json.loads, (tmp_path / "output/rounds.jsonl").read_text().splitlines()))
    assert [(item["round"], item["clipped_count"] > 0, len(item["members"])) for item in results] == [
        (1, False, 6),
        (2, True, 6),
        (3, True, 6),
    ]
    assert results[1]["timeline"].keys() >= {"close", "read", "attested", "certified", "model"}
    assert results[1]["hosts"][-1]["roles"]["member"]["sent_bytes"] > 2 * 2**16
    assert sum(host["requests"].get("storage StoreShard", 0) for host in results[1]["hosts"]) >= 6
    phases = {line.split(":")[0].strip() for line in activity.format_round(results[1])}
    assert phases >= {"saved", "read", "model", "aggregators' hosts", "other members' hosts"}
    assert sum(interval["cores"] for interval in results[1]["hosts"][1]["activity"]) > 0
    assert (tmp_path / "output/member-01-storage-0.log").read_text().count("ready at height") == 2
    assert not list(tmp_path.glob("host-*/*"))


@pytest.mark.parametrize("roles", [["auditor", *["member"] * 7]])
def test_paused_leader_resumes_before_the_next_round(run_rounds, tmp_path):
    """During a view change two hosts can each find a leader, and 7 validators tolerate that."""
    faults = [item for number in (2, 3, 4, 5) for item in ("--fault", number, "STOP", -60, "leader")]
    hosts = run_rounds(lambda index: [*faults, 0, "0.5x4@2"])
    assert [(host.returncode, host.stderr) for host in hosts if host.returncode] == []
    results = list(map(json.loads, (tmp_path / "output/rounds.jsonl").read_text().splitlines()))
    names = [[name for host in item["hosts"] for name in host["failed_servers"]] for item in results]
    assert names[0] == [] and all(name.endswith("-validator") for item in names for name in item)
    assert any(names)


def test_masked_rounds_have_an_inspector_on_its_own_host(run_rounds, tmp_path):
    hosts = run_rounds(lambda index: ["--privacy", "masked", *["--role", "inspector"] * (index == 0), "0x2"])
    assert [(host.returncode, host.stderr) for host in hosts if host.returncode] == []
    results = list(map(json.loads, (tmp_path / "output/rounds.jsonl").read_text().splitlines()))
    assert [(item["excluded_count"], item["clipped_count"]) for item in results] == [(1, 0), (0, 1)]
    assert [index for index, host in enumerate(results[1]["hosts"]) if "inspector" in host["roles"]] == [0]
    assert results[1]["hosts"][0]["requests"]["inspector InspectUpdate"] == len(results[1]["members"])


def test_worker_host_works_for_the_inspector(run_rounds, tmp_path):
    roles = {0: ["--role", "inspector"], 5: ["--role", "inspector-worker"]}
    hosts = run_rounds(lambda index: [*roles.get(index, ()), "0x2"])
    assert [(host.returncode, host.stderr) for host in hosts if host.returncode] == []
    result = json.loads((tmp_path / "output/rounds.jsonl").read_text().splitlines()[-1])
    assert [index for index, host in enumerate(result["hosts"]) if "inspector" in host["roles"]] == [0, 5]
    assert "connected to the inspector" in (tmp_path / "output/inspector-worker-5.log").read_text()


def test_config_overrides_the_defaults_and_a_hosts_description(tmp_path):
    (config := tmp_path / "consortium.toml").write_text(
        'rounds.min_updates = 4\n[[members]]\nname = "member-01"\nregion = "north"\nroles = ["trainer"]\n'
    )
    layout, member_hosts = write_small_layout(tmp_path), {f"member-{index:02}": index for index in range(5)}
    options = SimpleNamespace(
        config=config,
        layout=layout,
        scale=1,
        all_aggregate=False,
        privacy=None,
        hosts=[HOST] * 5,
        base_port=20000,
    )
    descriptions = [{"role": "member", "region": f"region-{index}", "link_mbit": None} for index in range(5)]
    (directory := tmp_path / "auditor").mkdir()
    found_consortium(options, descriptions, member_hosts, directory)
    founded = Home(ClusterDirectory(directory).auditor_home).genesis.config
    member = founded.members[1]
    assert (founded.rounds.min_updates, member.region, member.validator) == (4, "north", None)


def test_failure_of_one_host_stops_all_and_deletes_their_data(run_rounds, tmp_path):
    # Host 1 has an aggregator, and cannot generate its model 0.
    hosts = run_rounds(lambda index: [0, *(["--layout", tmp_path / "absent.json"] if index == 1 else [])])
    assert all(host.returncode for host in hosts) and "absent.json" in hosts[1].stderr
    assert not list(tmp_path.glob("host-*/*"))


def test_plain_tcp_runs_every_pattern(run_hosts):
    hosts = run_hosts(
        "link", lambda index: ["--megabytes", 1, "--connections", 2, "--repeats", 1, "--pause-seconds", 0]
    )
    assert [(host.returncode, host.stderr) for host in hosts if host.returncode] == []
    assert [line.split()[0] for line in hosts[0].stdout.splitlines()[1:]] == list(link.PATTERNS)
