"""An operator adds, observes, moves and removes aggregator machines."""

import subprocess
import sys
from contextlib import ExitStack

import pytest

from fedvault.aggregation.partitions import plan_partitions
from tests.cluster.governance_support import execute_proposal, read_head
from tests.cluster.harness import THREE_AGGREGATORS, run_cli, wait_until, write_small_layout
from tests.cluster.monitoring_support import fetch, fetch_metrics, run_doctor, run_monitor

OWNER, MACHINE = "member-03", "member-03-aggregator-1"


def test_rounds_continue_while_a_machine_is_added_and_removed(create_cluster, tmp_path):
    cluster = create_cluster(
        layout=write_small_layout(tmp_path, column_count=2**16), aggregation=THREE_AGGREGATORS
    )
    address = f"127.0.0.1:{cluster.spare_ports[0]}"
    execute_proposal(
        cluster, "--aggregators", "members", "--add-machine", OWNER, address, "--link-mbit", OWNER, 4000
    )
    entry = cluster.run_cli("governance", "status", home=OWNER)["members"][-1]
    assert (entry["link_mbit"], entry["aggregator_machines"][1]) == (
        4000,
        {"name": MACHINE, "address": address},
    )
    started = run_cli("cluster", "start", cluster.directory, "--json").json["started"]
    assert started == [f"{OWNER}-aggregator", MACHINE]
    cluster.run_round()
    # The other three aggregators are the threshold, so the model needs both machines of OWNER.
    partitions = plan_partitions(cluster.genesis, read_head(cluster).config)
    assert any((OWNER, 1) in partition.committee for partition in partitions)
    cluster.kill("member-00-aggregator")
    cluster.run_round()

    execute_proposal(cluster, "--keep-machines", OWNER, 1)
    cluster.kill(MACHINE)
    cluster.run_round()
    assert run_cli("cluster", "start", cluster.directory, "--json").json["started"] == [
        "member-00-aggregator"
    ]


def test_monitor_and_doctor_follow_a_machine_that_fails_and_moves(create_cluster, tmp_path):
    members = [{"name": f"member-{index:02}", "aggregator_machines": 2} for index in range(4)]
    cluster = create_cluster(members, aggregation={"aggregators": [OWNER]})
    with run_monitor(cluster.get_home(OWNER)) as url, ExitStack() as stack:
        wait_until(lambda: fetch_metrics(url)["fedvault_server_ready", MACHINE] == 1)
        cluster.kill(MACHINE)
        wait_until(
            lambda: (
                [fetch(url, f"/readyz/{name}")[0] for name in ("aggregator", "aggregator-1")] == [200, 503]
            )
        )
        assert f"{MACHINE} is down" in fetch(url, "/")[1]
        exit_status, problems = run_doctor(cluster, "member-00")
        assert exit_status == 1 and MACHINE in problems["too_few_aggregators"]["message"]

        address = f"127.0.0.1:{cluster.spare_ports[0]}"
        cluster.run_cli("governance", "set-address", MACHINE, address, home=OWNER)
        command = [sys.executable, "-m", "fedvault", "serve", "aggregator", "--machine", "1"]
        command += ["--home", cluster.get_home(OWNER), "--data-directory", tmp_path / "machine"]
        stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        wait_until(lambda: fetch(url, "/readyz")[0] == 200, interval=0.2)


@pytest.mark.parametrize("arguments", ["validator --machine 0", "aggregator-16", "aggregator-1 --machine 2"])
def test_serve_refuses_an_invalid_machine(tmp_path, arguments):
    options = ["--home", tmp_path, "--data-directory", tmp_path / "data"]
    assert "--machine is" in run_cli("serve", *arguments.split(), *options, expected_status=2).stderr
