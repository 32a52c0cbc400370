"""The gateways of real servers: whom they serve, and where they connect."""

import socket
import threading
from contextlib import contextmanager, suppress

import pytest
from msgspec.structs import replace

from fedvault import Client, UnavailableError
from fedvault.formats.config import Endpoint
from fedvault.formats.requests import GetStatus, Status
from fedvault.network import routes
from fedvault.network.gateway import UNPROVED_REASON
from fedvault.network.streams import StreamTarget
from fedvault.services.gateways import TargetIndex
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT, run_cli, wait_until


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster(aggregation={"privacy": "masked"})


def get_address(cluster, name):
    return cluster.select_processes([name])[0].address


@contextmanager
def run_mock_server():
    """Yield its address, and the bytes of each connection that has ended. It answers like a web server."""
    received = []

    def serve_connections():
        with suppress(OSError):
            while True:
                with listener.accept()[0] as stream, suppress(ConnectionError):
                    data = b""
                    stream.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                    with suppress(ConnectionError):
                        while chunk := stream.recv(1 << 16):
                            data += chunk
                    received.append(data)

    with socket.create_server(("127.0.0.1", 0), backlog=1000) as listener:
        (thread := threading.Thread(target=serve_connections)).start()
        try:
            yield f"127.0.0.1:{listener.getsockname()[1]}", received
        finally:
            listener.shutdown(socket.SHUT_RDWR)
            thread.join()


def call_status(client, endpoint):
    return client.run(client.session.pool.call(endpoint, GetStatus(), Status), TIMEOUT)


def test_member_whose_address_names_another_program_gets_no_tunnel_to_it(create_cluster):
    cluster = create_cluster(aggregation={"privacy": "masked"})
    gateway, node = get_address(cluster, "member-00-validator"), cluster.genesis.config.nodes[3]
    assert node.name == "member-01-storage-1"
    with (
        run_mock_server() as (address, received),
        Client(cluster.get_home("member-01"), gateway=gateway) as client,
    ):
        target = replace(node.endpoint, address=address)
        # The gateway uses the address of its own ledger, and not the one in the request.
        assert call_status(client, target).state == "ready" and not received
        cluster.run_cli("governance", "set-address", "storage-1", address, home="member-01")
        cluster.kill(node.name)

        def is_refused():
            count = len(received)
            with pytest.raises(UnavailableError) as caught:
                call_status(client, target)
            return UNPROVED_REASON in str(caught.value) and len(received) > count

        wait_until(is_refused)
    # The validators probe the node too. Each connection has one ClientHello, and at most a TLS alert.
    for data in filter(None, received):
        assert routes.parse_routes(data)[0] == routes.format_key_route(node.endpoint.public_key)
        assert len(data) <= 5 + int.from_bytes(data[3:5]) + 7


def test_any_servers_port_is_a_gateway_for_members_and_for_no_one_else(cluster):
    for name in ("member-02-validator", "inspector-0"):
        options = ("round", "show", "--gateway", get_address(cluster, name))
        assert cluster.run_cli(*options, home="member-01")["round"] == 1
    for home in ("auditor-0", "inspector-0"):
        error = cluster.run_cli(*options, "--timeout", 2, home=home, expected_status=4)
        assert "forwards only for active members" in error["message"]


def test_next_server_forwards_while_the_first_is_down_and_reports_its_use(cluster):
    def read_charged_bytes(name):
        return cluster.get_status(name).gauges.get("gateway_bytes_total", 0)

    options = ("round", "show", "--gateway", get_address(cluster, "member-03-validator"))
    cluster.run_cli(*options, home="member-01")
    assert [name for name in cluster.list_names(member="member-03") if read_charged_bytes(name)] == [
        "member-03-storage-0"
    ]
    cluster.kill("member-03-storage-0")
    cluster.run_cli(*options, home="member-01")
    assert read_charged_bytes("member-03-storage-1") > 0
    cluster.start()


def test_doctor_names_the_gateway_that_fails_although_another_works(cluster):
    closed, working = f"127.0.0.1:{cluster.spare_ports[0]}", get_address(cluster, "member-02-validator")
    report = cluster.run_cli("doctor", "--gateway", f"{closed},{working}", home="member-01")
    (message,) = [item["message"] for item in report["findings"] if "gateway" in item["message"]]
    assert report["ok"] and message.startswith(f"no validator answers through the gateway {closed}")


def test_doctor_of_a_suspended_member_reports_the_gateways_refusals_and_no_outage(create_cluster):
    cluster = create_cluster()
    execute_proposal(cluster, "--suspend", "member-03", "--reason", "test")
    gateways = ",".join(get_address(cluster, f"member-0{index}-validator") for index in (0, 1))

    def list_errors():
        options = ("--home", cluster.get_home("member-03"), "--json", "--gateway", gateways)
        findings = run_cli("doctor", *options, expected_status=None).json["findings"]
        return [item for item in findings if item["level"] == "error"]

    (error,) = wait_until(list_errors)
    assert error["condition"] == "access_refused" and error["message"].count("suspended") == 2


def test_malformed_gateway_is_refused(cluster):
    options = ("--home", cluster.get_home("member-01"), "--json", "--gateway", "https://a.example")
    assert "expected HOST:PORT" in run_cli("round", "show", *options, expected_status=2).json["message"]


def test_targets_are_the_ledgers_servers_and_pinned_inspectors(cluster):
    pinned = cluster.genesis.config
    (inspector,), member = pinned.tasks.inspectors, pinned.members[1]
    machines = replace(member, aggregator=replace(member.aggregator, other_addresses=("b.example:1",)))
    config = replace(pinned, members=(pinned.members[0], machines, *pinned.members[2:]))
    index = TargetIndex(
        config.replace_tasks(inspectors=(replace(inspector, state="removed"),)), [pinned], "member-02"
    )

    def find_target(address, key=b"", name=""):
        return index.find_target(StreamTarget(address, key, name))

    old_key, aggregator_key = inspector.endpoint.public_key, member.aggregator.endpoint.public_key
    assert find_target(inspector.endpoint.address, old_key) == inspector.endpoint
    assert find_target("b.example:1", aggregator_key) == Endpoint("b.example:1", aggregator_key)
    assert find_target("c.example:1", aggregator_key) is None
    assert (
        find_target("c.example:1", member.client_key) is find_target("c.example:1", name="storage-0") is None
    )
    assert find_target(member.validator.address, name="validator") == member.validator
    assert find_target("c.example:1", name="validator") == config.members[2].validator
