"""`serve all`, and the port that a member's servers share."""

import json
import os
import signal
import subprocess
import sys
from contextlib import ExitStack, contextmanager
from pathlib import Path

from fedvault.local_cluster.ports import is_port_free, reserve_ports
from fedvault.runtime import child_processes
from fedvault.runtime.loop import DURABILITY_EXIT_STATUS
from fedvault.services import supervisor
from tests.cluster.founding_support import MEMBERS, NEUTRALS, found_consortium
from tests.cluster.harness import ADAPTERS, TIMEOUT, run_cli, wait_until

MEMBER = "member-00"


class SupervisorProcess:
    def __init__(self, process, log_path):
        self.process, self.log_path = process, log_path

    def read_entries(self):
        lines = self.log_path.read_text().split("\n")[:-1]
        return [json.loads(line) for line in lines if line.startswith("{")]

    def list_pids(self, name):
        """Return the pid of each start of the server `name`."""
        return [item["pid"] for item in self.read_entries() if item["message"] == f"started {name}"]


@contextmanager
def run_supervisor(home, directory, *arguments):
    command = [
        sys.executable,
        "-m",
        "fedvault",
        "serve",
        "all",
        "--home",
        home,
        "--data-directory",
        directory,
    ]
    log_path = Path(f"{directory}.log")
    with open(log_path, "ab") as log, subprocess.Popen([*command, *arguments], stderr=log) as process:
        try:
            yield SupervisorProcess(process, log_path)
        finally:
            process.terminate()
            print(log_path.read_text()[-3000:], file=sys.stderr)


def is_running(pid):
    try:
        return "\nState:\tZ" not in Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return False


def link_data_directories(cluster, directory):
    directory.mkdir()
    for name in cluster.list_names(member=MEMBER):
        (directory / name.removeprefix(f"{MEMBER}-")).symlink_to(cluster.get_data_directory(name))
    return directory


def test_backoff_doubles_to_its_limit_and_ends_after_a_long_run():
    backoffs = [0.0]
    for _ in range(8):
        backoffs.append(supervisor.compute_backoff(backoffs[-1], 1.0))
    assert backoffs[1:] == [0.5, 1, 2, 4, 8, 16, 30, 30]
    assert supervisor.compute_backoff(30, 31) == 0.5


def test_server_whose_write_failed_is_not_restarted(monkeypatch):
    starts, spawn_child = [], child_processes.spawn_child

    def spawn_exiting_child(command):
        starts.append(exit_status := int(command[-1]))
        if starts.count(0) == 3:
            signal.raise_signal(signal.SIGTERM)
        return spawn_child(["/bin/sh", "-c", f"exit {exit_status}"])

    monkeypatch.setattr(child_processes, "spawn_child", spawn_exiting_child)
    if (pid := os.fork()) == 0:
        try:
            supervisor.Supervisor(lambda: {"failed": [str(DURABILITY_EXIT_STATUS)], "other": ["0"]}).run()
        finally:
            os._exit(starts.count(DURABILITY_EXIT_STATUS) + 10 * starts.count(0))
    assert os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) == 31


def test_supervisor_restarts_a_server_starts_a_new_node_and_stops_them_all(create_cluster, tmp_path):
    cluster = create_cluster(start=False, aggregation={"privacy": "masked"})
    own_names, home = cluster.list_names(member=MEMBER), cluster.get_home(MEMBER)
    (address,) = {process.address for process in cluster.select_processes(own_names)}
    directory = link_data_directories(cluster, tmp_path / "data")
    cluster.start(*set(cluster.list_names()) - set(own_names), wait=False)

    def wait_until_ready():
        for name in own_names:
            wait_until(lambda name=name: (status := cluster.get_status(name)) and status.state == "ready")

    with run_supervisor(home, directory) as running:
        wait_until_ready()
        error = run_cli("serve", "all", "--home", home, "--data-directory", directory, expected_status=2)
        assert "a running server is using" in error.stderr
        os.kill(running.list_pids("storage-0")[0], signal.SIGKILL)
        wait_until(lambda: len(running.list_pids("storage-0")) == 2)
        cluster.run_cli("governance", "add-node", address, home=MEMBER)
        wait_until(lambda: (directory / "storage-2" / "owner").exists())
        wait_until_ready()
        cluster.get_client().wait_for_model(0, timeout=TIMEOUT)
        assert len(cluster.run_round().manifest.inputs) == 4
        rules = cluster.run_cli("firewall", home=MEMBER)["rules"]
        assert [rule["direction"] for rule in rules] == ["outbound"] * 5 + ["inbound"]

        pids = [
            running.list_pids(name)[-1]
            for name in supervisor.list_server_names(cluster.get_client(MEMBER).home)
        ]
        assert len(running.list_pids("validator")) == 1
        os.kill(running.list_pids("validator")[0], signal.SIGSTOP)
        assert cluster.get_status(f"{MEMBER}-storage-1").state == "ready"
        running.process.terminate()
        assert running.process.wait(TIMEOUT) == 0
        assert not any(map(is_running, pids)) and is_port_free(int(address.rpartition(":")[2]))
        assert sum(entry["message"] == "stopped" for entry in running.read_entries()) == len(pids) + 1


def test_paused_front_ends_with_its_supervisor(create_cluster, tmp_path):
    cluster = create_cluster(start=False)
    directory = link_data_directories(cluster, tmp_path / "data")
    with run_supervisor(cluster.get_home(MEMBER), directory) as running:

        def list_attachments():
            return [item["message"] for item in running.read_entries() if "attached to" in item["message"]]

        wait_until(lambda: len(list_attachments()) == len(cluster.list_names(member=MEMBER)))
        os.kill(pid := int(list_attachments()[0].rpartition("=")[2]), signal.SIGSTOP)
        try:
            running.process.terminate()
            assert running.process.wait(TIMEOUT) == 0
            wait_until(lambda: not is_running(pid))
        finally:
            if is_running(pid):
                os.kill(pid, signal.SIGCONT)


def test_servers_end_with_a_killed_supervisor(create_cluster, tmp_path):
    cluster = create_cluster(start=False)
    with run_supervisor(
        cluster.get_home(MEMBER), link_data_directories(cluster, tmp_path / "data")
    ) as running:
        wait_until(lambda: cluster.get_status(f"{MEMBER}-validator"))
        pids = [entry["pid"] for entry in running.read_entries() if "pid" in entry]
        running.process.kill()
        wait_until(lambda: not any(map(is_running, pids)))


def test_home_without_a_server_is_refused(create_cluster, tmp_path):
    home = create_cluster(start=False).auditor_home
    error = run_cli("serve", "all", "--home", home, "--data-directory", tmp_path, "--json", expected_status=2)
    assert "no key of a server" in error.json["message"]


def test_consortium_with_a_port_for_each_server_moves_to_one_port_each(tmp_path):
    with ExitStack() as stack:
        base_port = stack.enter_context(reserve_ports(15))
        found_consortium(tmp_path, base_port, NEUTRALS)
        for name in (*MEMBERS, *NEUTRALS):
            # `found install` got the same directory, which the validator therefore keeps.
            stack.enter_context(run_supervisor(tmp_path / name / "home", tmp_path / name / "validator"))

        def run_as(name, *arguments):
            return run_cli(
                *arguments, "--home", tmp_path / name / "home", "--json", "--timeout", TIMEOUT
            ).json

        run_as("west", "model", "get", "--round", 0, "--wait", "--output", tmp_path / "model")
        for index, name in enumerate(MEMBERS):
            run_as(name, "governance", "set-address", "all", f"127.0.0.1:{base_port + 3 * index}")
        wait_until(
            lambda: [is_port_free(base_port + index) for index in range(12)] == [False, True, True] * 4
        )
        for name in MEMBERS:
            run_as(name, "submit", ADAPTERS / "llama_f32" / "trained", "--round", 1)
        manifest = run_as("west", "model", "get", "--round", 1, "--wait", "--output", tmp_path / "model")
        assert len(manifest["inputs"]) == 4
        assert len(run_as("audit", "firewall")["rules"]) == len(MEMBERS) + len(NEUTRALS)
