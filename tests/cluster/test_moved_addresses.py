"""Servers and clients whose copy of the ledger has outdated addresses."""

import shutil
import socket
import subprocess
import sys
from contextlib import ExitStack
from dataclasses import dataclass

import pytest

from fedvault import Client, InvalidInputError
from fedvault.home.addresses import check_server_address
from fedvault.remote.head_cache import BOOTSTRAP_VARIABLE
from fedvault.remote.status_probes import list_servers, probe_servers
from tests.cluster.governance_support import read_head
from tests.cluster.harness import TIMEOUT, Cluster, copy_home, wait_until
from tests.cluster.runbooks import open_runbook

MEMBER = "member-00"
VALIDATOR = f"{MEMBER}-validator"


@dataclass
class Deployment:
    """A cluster with validators that take their addresses from the ledger."""

    cluster: Cluster
    stack: ExitStack

    def start_validator(self, member):
        directory = self.cluster.get_data_directory(f"{member}-validator")
        options = ["--home", self.cluster.get_home(member), "--data-directory", directory]
        process = subprocess.Popen([sys.executable, "-m", "fedvault", "serve", "validator", *options])
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        return process

    def move_validator(self, member, port):
        self.cluster.run_cli("governance", "set-address", "validator", f"127.0.0.1:{port}", home=member)

    def wait_until_ready(self, *names):
        client = self.cluster.get_client()
        servers = [server for server in list_servers(read_head(self.cluster).config) if server.name in names]

        def list_states():
            return [probe.state for probe in client.run(probe_servers(client.session.pool, servers), TIMEOUT)]

        wait_until(lambda: list_states() == ["ready"] * len(names))


@pytest.fixture
def deployment(cluster):
    with ExitStack() as stack:
        yield Deployment(cluster, stack)


def test_validator_starts_after_its_address_is_corrected(cluster, deployment):
    used_port, free_port = cluster.spare_ports[:2]
    cluster.stop(VALIDATOR)
    process = deployment.start_validator(MEMBER)
    deployment.wait_until_ready(VALIDATOR)
    cluster.run_cli("governance", "set-address", "validator", "0.0.0.0:7400", home=MEMBER, expected_status=2)
    with socket.create_server(("127.0.0.1", used_port)):
        deployment.move_validator(MEMBER, used_port)
        assert process.wait(TIMEOUT) == 4
        replacements = {"ROLE": "validator", "HOST:PORT": f"127.0.0.1:{free_port}"}
        with open_runbook(cluster, "A server has outdated addresses", replacements, MEMBER) as runbook:
            runbook.run("governance set-address")
        deployment.start_validator(MEMBER)
        deployment.wait_until_ready(VALIDATOR)


def test_every_role_rejoins_after_all_other_validators_have_moved(cluster, deployment, monkeypatch, tmp_path):
    others, home = cluster.members[1:], cluster.get_home(MEMBER)
    followers = [f"{MEMBER}-storage-0", f"{MEMBER}-aggregator"]
    cluster.stop(*cluster.list_names("validator"), *followers)
    for member in others:
        deployment.start_validator(member)
    for member, port in zip(others, cluster.spare_ports, strict=False):
        deployment.move_validator(member, port)
        deployment.wait_until_ready(f"{member}-validator")

    def rejoin_with_empty_disks():
        """The member's own validator starts last, because it would tell the others the addresses."""
        cluster.wipe(VALIDATOR, *followers)
        for names in (followers, [VALIDATOR]):
            cluster.start(*names)

    with monkeypatch.context() as patch:
        patch.setenv(BOOTSTRAP_VARIABLE, f"127.0.0.1:{cluster.spare_ports[0]}")
        with Client(copy_home(home, tmp_path / "home")) as client:
            assert client.get_round(timeout=TIMEOUT).state == "open"
        rejoin_with_empty_disks()
    (home / "cache").mkdir(exist_ok=True)
    shutil.copy(cluster.get_home() / "cache" / "head", home / "cache")
    rejoin_with_empty_disks()
    assert len(cluster.run_round().manifest.inputs) == 4


def test_watch_that_cannot_write_its_cache_audits_after_every_validator_has_moved(
    cluster, deployment, tmp_path
):
    home = copy_home(cluster.get_home(), tmp_path / "home")
    shutil.rmtree(home / "cache", ignore_errors=True)
    # Unlike a read-only directory, this also stops root.
    (home / "cache").touch()
    cluster.stop(*cluster.list_names("validator"))
    for member in cluster.members:
        deployment.start_validator(member)
    process = subprocess.Popen([sys.executable, "-m", "fedvault", "audit", "watch", "--home", home])
    deployment.stack.enter_context(process)
    deployment.stack.callback(process.kill)

    def check_next_round():
        client, round_number = cluster.get_client(), cluster.run_round().round_number
        audits = wait_until(lambda: client.get_round(round_number, timeout=TIMEOUT).audits, interval=0.2)
        assert [item.result for item in audits] == ["confirmed"]

    check_next_round()
    for member, port in zip(cluster.members, cluster.spare_ports, strict=False):
        deployment.move_validator(member, port)
        deployment.wait_until_ready(f"{member}-validator")
        # The watch and every other party have then seen this move.
        check_next_round()


@pytest.mark.parametrize(
    "host",
    [
        "0.0.0.0",
        "[::]",
        "192.0.2.300",
        "192.168.001.010",
        "10.1",
        "0x7f",
        "224.0.0.1",
        "255.255.255.255",
        "[1:2]",
    ],
)
def test_impossible_address_is_refused(host):
    with pytest.raises(InvalidInputError, match="address="):
        check_server_address(f"{host}:7400")


@pytest.mark.parametrize("host", ["192.0.2.30", "[2001:db8::1]", "localhost", "10.north.example", "node-10"])
def test_possible_address_is_accepted(host):
    assert check_server_address(f"{host}:7400") is None
