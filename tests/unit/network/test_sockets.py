"""Sockets on ordinary hosts, and the kernel behavior that their options rely on."""

import asyncio
import os
import socket
import subprocess
from contextlib import contextmanager, suppress

import pytest

from fedvault.network import sockets
from fedvault.network.limits import DEFAULT_LIMITS, Limits, fit_to_descriptor_limit
from fedvault.network.pool import ConnectionPool
from fedvault.network.resolver import Resolver
from fedvault.network.server import Reply
from fedvault.runtime.tasks import cancel_tasks
from tests.unit.network.support import (
    CLIENT_KEY,
    Echo,
    create_endpoint,
    create_server,
    expect_error,
    open_stream,
    run_async,
    run_script,
    start_pair,
    wait_until,
)

# RFC 5737 reserves it for documentation. The tests only try to bind it.
FOREIGN_ADDRESS = "203.0.113.1"
PRIVATE_NAMESPACE = (
    "unshare",
    "--map-root-user",
    "--net",
    "sh",
    "-c",
    'ip link set lo up && exec "$@"',
    "sh",
)


@run_async
async def test_reset_behind_a_part_of_a_piece_ends_the_connection_without_a_ping():
    async with start_pair(lambda call: Reply(None, bytes(1 << 20)), Limits(ping_interval=600)) as pair:
        (pool, endpoint, _), loop = pair, asyncio.get_running_loop()
        with socket.create_server(("127.0.0.1", 0)) as listener:
            listener.setblocking(False)
            relayed = create_endpoint(f"127.0.0.1:{listener.getsockname()[1]}")
            call = asyncio.ensure_future(
                pool.call(relayed, Echo(), type(None), into=memoryview(bytearray(1 << 20)))
            )
            stream, (reader, writer) = (
                (await loop.sock_accept(listener))[0],
                await open_stream(endpoint.address),
            )

        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

        async def forward_requests():
            while True:
                writer.write(await loop.sock_recv(stream, 1 << 16))

        forwarder, peer = asyncio.create_task(forward_requests()), pool.get_peer(relayed)
        while not peer.received_body_bytes:
            await loop.sock_sendall(stream, await reader.read(4096))
            await asyncio.sleep(0.002)
        await cancel_tasks([forwarder])
        stream.send(await reader.read(100))
        sockets.configure_data_socket(stream)
        stream.close()
        await expect_error(asyncio.wait_for(call, 20), "unavailable")
        writer.close()


@run_async
async def test_both_ends_have_the_same_options_on_loopback_as_on_any_link():
    (listener,) = await sockets.create_listeners("127.0.0.1:0", DEFAULT_LIMITS, Resolver())
    client = await sockets.connect_socket(
        f"127.0.0.1:{listener.getsockname()[1]}", DEFAULT_LIMITS, Resolver()
    )
    listener.setblocking(True)
    with listener, client, listener.accept()[0] as server, socket.socket() as default:
        congestion = (socket.IPPROTO_TCP, socket.TCP_CONGESTION, 3)
        with suppress(OSError):
            default.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
        expected_congestion = default.getsockopt(*congestion)
        default_bytes = default.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)
        for stream, idle_seconds in ((client, 5), (server, 25)):
            assert stream.getsockopt(*congestion) == expected_congestion
            assert stream.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) > default_bytes
            assert stream.getsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT) == 1
            assert stream.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE) == 1
            for option, expected in (
                (socket.TCP_NODELAY, 1),
                (socket.TCP_KEEPIDLE, idle_seconds),
                (socket.TCP_KEEPINTVL, 1),
                (socket.TCP_KEEPCNT, 5),
                (socket.TCP_USER_TIMEOUT, 0),
                (getattr(socket, "TCP_NOTSENT_LOWAT", 25), sockets.MAX_UNSENT_BYTES),
            ):
                assert stream.getsockopt(socket.IPPROTO_TCP, option) == expected
        assert 0 <= sockets.read_round_trip(client) < 60


@run_async
async def test_kernel_without_bbr_still_connects(monkeypatch):
    set_option = socket.socket.setsockopt

    def request_unknown_algorithm(stream, level, option, value):
        set_option(stream, level, option, b"" if value == b"bbr" else value)

    monkeypatch.setattr(socket.socket, "setsockopt", request_unknown_algorithm)
    async with start_pair() as (pool, endpoint, _):
        assert await pool.call(endpoint, Echo(b"a"), bytes) == b"a"


@run_async
async def test_server_binds_every_local_address_of_its_name_and_warns_about_loopback(caplog):
    server = create_server(resolver=Resolver(lambda host: ["127.0.1.1", FOREIGN_ADDRESS, "127.0.0.2"]))
    pool = ConnectionPool(CLIENT_KEY)
    await server.start("north.test:0")
    for host in ("127.0.1.1", "127.0.0.2"):
        endpoint = create_endpoint(server.address.replace("north.test", host))
        assert await pool.call(endpoint, Echo(b"a"), bytes) == b"a"
    await pool.close()
    await server.close()
    assert "host=north.test resolves to loopback (127.0.1.1, 127.0.0.2)" in caplog.text


@run_async
async def test_server_does_not_start_if_an_address_is_taken_or_none_is_local():
    async with start_pair() as (pool, endpoint, _):
        for ip_addresses in (["127.0.0.2", "127.0.0.1"], [FOREIGN_ADDRESS]):
            server = create_server(resolver=Resolver({"north.test": ip_addresses}.get))
            start = server.start(endpoint.address.replace("127.0.0.1", "north.test"))
            await expect_error(start, "unavailable", "cannot listen")
        partly_bound = create_endpoint(endpoint.address.replace("127.0.0.1", "127.0.0.2"))
        await expect_error(pool.connect(partly_bound), "unavailable", "cannot connect")


def test_ipv6_wildcard_accepts_ipv4():
    if subprocess.run(
        ["env", *PRIVATE_NAMESPACE, "test", "-e", "/proc/net/if_inet6"], capture_output=True
    ).returncode:
        pytest.skip("needs a private network namespace with IPv6")
    script = """
from tests.unit.network.support import *
async def main():
    server, pool = create_server(), ConnectionPool(CLIENT_KEY)
    await server.start("[::]:7400")
    for address in ("[::1]:7400", "127.0.0.1:7400"):
        assert await pool.call(create_endpoint(address), Echo(b"a"), bytes) == b"a"
run_event_loop(main())
"""
    run_script(script, PRIVATE_NAMESPACE)


@contextmanager
def drop_connections(host, port):
    """The kernel ignores a SYN while the listener's backlog is full."""
    with socket.create_server((host, port), backlog=0), socket.create_connection((host, port)):
        yield


@run_async
async def test_address_that_drops_packets_does_not_hold_back_the_next():
    resolver = Resolver(lambda host: ["127.0.0.2", "127.0.0.3", "127.0.0.1"])
    pool = ConnectionPool(
        CLIENT_KEY, limits=Limits(connect_timeout=999, dead_peer_timeout=999), resolver=resolver
    )
    async with start_pair() as (_, endpoint, server):
        _, port = sockets.parse_address(endpoint.address)
        with drop_connections("127.0.0.2", port):
            descriptor_count = len(os.listdir("/proc/self/fd"))
            assert await pool.call(create_endpoint(f"north.test:{port}"), Echo(b"a"), bytes) == b"a"
            await pool.close()
            await wait_until(lambda: server.connection_count == 0)
            assert len(os.listdir("/proc/self/fd")) <= descriptor_count


def test_connections_leave_descriptors_for_files_under_a_low_hard_limit():
    run_script("""
import resource
from tests.unit.network.support import *
resource.setrlimit(resource.RLIMIT_NOFILE, (64, 256))
async def main():
    assert resource.getrlimit(resource.RLIMIT_NOFILE) == (256, 256)
    async with start_pair() as (pool, endpoint, _):
        streams = [await open_stream(endpoint.address) for _ in range(150)]
        assert await pool.call(endpoint, Echo(b"a"), bytes) == b"a"
run_event_loop(main())
""")


def test_all_sets_of_sockets_together_leave_descriptors_for_files(monkeypatch):
    monkeypatch.setattr("resource.getrlimit", lambda _: (1024, 1024))
    limits = fit_to_descriptor_limit(DEFAULT_LIMITS)
    server_count = limits.max_connections + 2 * limits.max_handshakes + limits.max_refused_connections
    assert server_count + limits.max_endpoints + limits.max_data_connections <= 1024 - 32


def test_transport_needs_no_writable_executable_memory():
    """PR_SET_MDWE (65) is the restriction of systemd's MemoryDenyWriteExecute, from Linux 6.3."""
    run_script("""
import ctypes
ctypes.CDLL(None).prctl(65, *map(ctypes.c_ulong, (1, 0, 0, 0)))
from tests.unit.network.support import *
async def main():
    async with start_pair() as (pool, endpoint, _):
        assert await pool.call(endpoint, Echo(b"a"), bytes) == b"a"
run_event_loop(main())
""")
