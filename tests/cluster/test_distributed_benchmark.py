"""The scripts of benchmarks/distributed, with every host on loopback."""

import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from fedvault.home.directory import Home
from fedvault.local_cluster.directory import ClusterDirectory
from fedvault.local_cluster.ports import HOST, reserve_ports
from tests.cluster.harness import TIMEOUT, run_cli, write_small_layout

MEMBER_COUNT = 5
SERVER_PORT_COUNT = 6 * MEMBER_COUNT


def test_separate_hosts_run_checked_rounds_with_realistic_traffic(tmp_path, pytestconfig):
    def run_script(name, *arguments):
        command = [sys.executable, "-m", f"benchmarks.distributed.{name}", *map(str, arguments)]
        result = subprocess.run(command, cwd=pytestconfig.rootpath, capture_output=True, text=True)
        assert result.returncode == 0, result.stderr
        return result.stdout

    def run_member(index):
        directory = tmp_path / f"host-{index}"
        run_script("consortium", "install", seed, index, directory, "--listen-host", HOST)
        stack.callback(run_cli, "cluster", "stop", directory)
        run_script("consortium", "start", directory)
        run_script("rounds", "member", directory, index, *round_arguments)

    seed, results, config = tmp_path / "seed", tmp_path / "results.jsonl", tmp_path / "consortium.toml"
    config.write_text(
        'rounds.min_updates = 2\n[[members]]\nname = "member-01"\nregion = "north"\nroles = ["trainer"]\n'
    )
    with ExitStack() as stack, ThreadPoolExecutor(MEMBER_COUNT) as executor:
        base_port = stack.enter_context(reserve_ports(SERVER_PORT_COUNT + 1))
        options = ["--config", config, "--layout", write_small_layout(tmp_path, 2**14)]
        run_script("consortium", "found", seed, *options, "--base-port", base_port, *[HOST] * MEMBER_COUNT)
        round_arguments = ["--barrier-port", base_port + SERVER_PORT_COUNT, "--timeout", TIMEOUT, 0, 0.5]
        members = executor.map(run_member, range(MEMBER_COUNT))
        output = run_script("rounds", "auditor", seed, results, *round_arguments)
        list(members)

    founded = Home(ClusterDirectory(seed).auditor_home).genesis.config
    member = founded.members[1]
    assert (founded.rounds.min_updates, member.region, member.validator) == (2, "north", None)
    assert [
        (item["round"], item["traffic"], item["clipped_count"], len(item["members"]))
        for item in map(json.loads, results.read_text().splitlines())
    ] == [(1, "plain", 0, MEMBER_COUNT), (2, "realistic", 1, MEMBER_COUNT)]
    report = run_script("rounds", "report", results, "--details", "--log-directory", tmp_path)
    assert set(output.splitlines()) < set(report.splitlines())
