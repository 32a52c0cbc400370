"""Members that reach the consortium only through an HTTP proxy."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from fedvault.network.proxy import PROXY_VARIABLE, SHARED_PROXY_VARIABLES
from tests.cluster.harness import TIMEOUT, run_cli
from tests.cluster.proxied_trainer import SERVER_MEMBERS
from tests.support.http_proxy import requires_tinyproxy

ESTABLISHED_STATE, LISTEN_STATE = "01", "0A"


def create_environment(**variables):
    """Return this process's environment with only the given proxy settings."""
    names = {PROXY_VARIABLE, *SHARED_PROXY_VARIABLES, "no_proxy", "NO_PROXY"}
    return {name: value for name, value in os.environ.items() if name not in names} | variables


def run_isolated_trainer(module, directory):
    commands = (["unshare", *options, "--net", "true"] for options in ([], ["--user", "--map-root-user"]))
    if not shutil.which("ip") or all(
        subprocess.run(item, capture_output=True).returncode for item in commands
    ):
        pytest.skip("this machine lacks ip, or does not permit network namespaces")
    result = subprocess.run(
        [sys.executable, "-m", module, directory],
        cwd=Path(__file__).parents[2],
        env=create_environment(OPENBLAS_NUM_THREADS="1"),
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


@requires_tinyproxy
def test_trainer_that_reaches_only_two_gateways_on_port_443_does_everything(tmp_path):
    report = run_isolated_trainer("tests.cluster.gateway_trainer", tmp_path)
    gateways = ["198.18.0.1:443", "198.18.0.2:443"]
    assert report["without_gateway"]["error"] in ("timeout", "no_quorum")
    assert [f"{rule['host']}:{rule['port']}" for rule in report["firewall"]["rules"]] == gateways
    assert [sorted(inputs) for inputs in report["rounds"]] == [["clinic", *SERVER_MEMBERS]] * 3
    assert report["doctor_errors"] == []
    assert set(report["tunnels"]) == set(gateways)
    assert 0 < report["max_connection_count"] <= 8 and report["reset_count"] > 0


@requires_tinyproxy
def test_trainer_without_a_route_or_an_open_port_completes_rounds_through_the_proxy(tmp_path):
    report = run_isolated_trainer("tests.cluster.proxied_trainer", tmp_path)
    assert report["direct"]["error"] in ("timeout", "no_quorum")
    expected_inputs = ["clinic", "member-0", "member-1", "member-2", "member-3"]
    assert [sorted(inputs) for inputs in report["rounds"]] == [expected_inputs] * 2
    states = {line.split()[3] for line in report["sockets"].splitlines()}
    assert ESTABLISHED_STATE in states and LISTEN_STATE not in states
    # The proxy allowed only the ports that the command had printed before the trainer's first contact.
    rules = report["firewall"]["rules"]
    assert not report["firewall"]["is_current"]
    assert {rule["direction"] for rule in rules} == {"outbound"}
    servers = {f"{rule['host']}:{rule['port']}": rule["server"] for rule in rules}
    assert len(rules) == 4 and set(report["tunnels"]) == set(servers)


def test_local_cluster_ignores_a_shared_proxy_and_firewall_follows_the_ledger(create_cluster):
    cluster = create_cluster(start=False)
    environment = create_environment(HTTPS_PROXY=f"http://127.0.0.1:{cluster.spare_ports[0]}")
    run_cli("cluster", "start", cluster.directory, env=environment)
    options = ["--home", cluster.get_home("member-01"), "--json", "--timeout", TIMEOUT]
    run_cli("governance", "add-node", f"127.0.0.1:{cluster.spare_ports[1]}", *options, env=environment)
    report = run_cli("firewall", *options, env=environment).json
    assert report["is_current"]
    added = {"host": "127.0.0.1", "port": cluster.spare_ports[1], "server": "member-01-storage-2"}
    directions = [rule["direction"] for rule in report["rules"] if rule.items() > added.items()]
    assert directions == ["outbound", "inbound"]
    assert {rule["server"][:9] for rule in report["rules"] if rule["direction"] == "inbound"} == {"member-01"}
