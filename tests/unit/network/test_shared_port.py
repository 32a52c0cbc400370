"""Servers behind one port, with the real front."""

import asyncio
import os
import random
import resource
import signal
import socket
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from pathlib import Path
from types import SimpleNamespace

import pytest

from fedvault.formats.encoding import encode
from fedvault.local_cluster.ports import reserve_ports
from fedvault.network import frames, front, routes
from fedvault.network.gateway import Gateway
from fedvault.network.pool import ANY_SERVER_KEY, ConnectionPool, UnexpectedServerKeyError
from fedvault.network.server import Server
from fedvault.network.shared_port import PortClaim, format_channel_name, is_front_running
from fedvault.network.streams import Multiplexer, StreamTarget
from fedvault.network.tls import PROTOCOL_VERSIONS, ServerAbsentError, TlsContext, TlsSession
from tests.unit.network.support import (
    CLIENT,
    CLIENT_KEY,
    OTHER_KEY,
    SERVER_KEY,
    Echo,
    create_endpoint,
    expect_error,
    open_stream,
    run_async,
    wait_until,
)

OWNER = "consortium/north"
KEYS = {"validator": SERVER_KEY, "storage-0": OTHER_KEY}


def create_named_server(name, owner=OWNER):
    key = KEYS[name]
    server = Server(key, lambda call: name, Echo, find_identity={CLIENT_KEY.public_key: CLIENT}.get)
    server.port_claim = PortClaim(
        owner, [routes.format_key_route(key.public_key), routes.format_name_route(name)]
    )
    return server


@asynccontextmanager
async def start_port(*names):
    """Yield the address, and the servers by name."""
    async with AsyncExitStack() as stack:
        address = f"127.0.0.1:{stack.enter_context(reserve_ports(1))}"
        servers = {name: create_named_server(name) for name in names}
        for server in servers.values():
            stack.push_async_callback(server.close)
        await asyncio.gather(*(server.start(address) for server in servers.values()))
        yield address, servers


async def call_once(endpoint, **options):
    pool = ConnectionPool(CLIENT_KEY)
    try:
        return await pool.call(endpoint, Echo(), str, **options)
    finally:
        await pool.close()


def create_hello(*route_list):
    context = TlsContext(CLIENT_KEY, is_server=False, versions=PROTOCOL_VERSIONS)
    session = TlsSession(context)
    session.set_routes(route_list)
    session.advance_handshake()
    return bytes(context.output_buffer[: session.read_output()])


def find_front_pid(address):
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):
            if f"{front.__name__}\0{address}\0".encode() in path.read_bytes():
                return int(path.parent.name)


def count_descriptors(pid):
    return len(os.listdir(f"/proc/{pid}/fd"))


def test_parser_reads_the_routes_of_openssl_and_survives_any_mutation():
    expected = [routes.format_key_route(bytes(32)), routes.format_name_route("validator")]
    hello, generator = create_hello(*expected), random.Random(0)
    assert (routes.count_missing_bytes(hello), routes.parse_routes(hello)) == (0, expected)
    assert routes.parse_routes(create_hello()) == []
    assert all(routes.count_missing_bytes(hello[:length]) for length in range(len(hello)))
    for _ in range(3000):
        mutated = bytearray(hello[: generator.choice([len(hello), generator.randrange(1, len(hello))])])
        mutated[generator.randrange(min(len(mutated), 300))] = generator.randrange(256)
        with suppress(ValueError):
            routes.parse_routes(bytes(mutated))


@run_async
async def test_each_key_reaches_its_server_and_the_port_is_free_after_the_last():
    async with start_port(*KEYS) as (address, servers):
        for name, key in KEYS.items():
            assert await call_once(create_endpoint(address, key)) == name
        unpinned = SimpleNamespace(address=address, public_key=ANY_SERVER_KEY)
        assert await call_once(unpinned) == "validator"
        assert await call_once(unpinned, server_name="storage-0") == "storage-0"
        with pytest.raises(UnexpectedServerKeyError):
            await call_once(create_endpoint(address, CLIENT_KEY), server_name="validator")
        await servers["validator"].close()
        with pytest.raises(ServerAbsentError):
            await call_once(create_endpoint(address, SERVER_KEY))
        assert await call_once(create_endpoint(address, OTHER_KEY)) == "storage-0"
        await servers["storage-0"].close()
        await wait_until(lambda: not is_front_running(address, OWNER))
        await expect_error(call_once(create_endpoint(address)), "unavailable", "Connection refused")


@run_async
async def test_second_instance_and_other_owner_cannot_take_the_port():
    async with start_port("validator") as (address, _):
        await expect_error(create_named_server("validator").start(address), "unavailable", "already runs")
        await expect_error(create_named_server("storage-0", "other").start(address), "unavailable", "in use")
        assert await call_once(create_endpoint(address)) == "validator"


@run_async
async def test_only_the_server_with_the_gateway_route_forwards():
    async def open_gateway_stream(server_name):
        """Return the link, and the reason of the gateway or the server for ending the stream."""
        stack.push_async_callback((pool := ConnectionPool(CLIENT_KEY)).close)
        link = await pool.open_session(
            SimpleNamespace(address=address, public_key=ANY_SERVER_KEY), server_name
        )
        link.multiplexer, reasons = Multiplexer(link), asyncio.Queue()
        link.multiplexer.add_stream(1, reasons.put_nowait)
        link.send_frame(frames.STREAM_OPEN, 1, encode(StreamTarget("", b"", "")))
        reason = await reasons.get()
        return link, str(link.close_error or reason)

    async def start_gateway(name, rank):
        server = create_named_server(name)
        server.port_claim = PortClaim(OWNER, [*server.port_claim.routes, routes.GATEWAY_ROUTE], rank)
        server.gateway = Gateway(KEYS[name], lambda key: "north", lambda target: None, 1e6, server.limits)
        stack.push_async_callback(server.close)
        await server.start(address)

    async with start_port() as (address, _), AsyncExitStack() as stack:
        await start_gateway("validator", "1")
        first_link, reason = await open_gateway_stream(routes.GATEWAY_NAME)
        assert "has no such server" in reason
        await start_gateway("storage-0", "0")
        assert "only through the gateway route" in (await open_gateway_stream("validator"))[1]
        link, reason = await open_gateway_stream(routes.GATEWAY_NAME)
        assert link.server_key == OTHER_KEY.public_key and "has no such server" in reason
        await wait_until(lambda: first_link.is_closed)


@run_async
async def test_other_user_with_the_name_of_the_front_receives_nothing(monkeypatch):
    monkeypatch.setattr(front, "read_peer_user", lambda channel: os.geteuid() + 1)
    async with start_port() as (address, _):
        with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as listener:
            listener.bind(format_channel_name(address, OWNER))
            listener.listen()
            start = create_named_server("validator").start(address)
            await expect_error(start, "unavailable", f"uid={os.geteuid() + 1} has the name")
            with listener.accept()[0] as channel:
                assert socket.recv_fds(channel, 1000, 10)[:2] == (b"", [])
            await expect_error(call_once(create_endpoint(address)), "unavailable", "Connection refused")


@run_async
async def test_killed_front_closes_no_connection_and_is_replaced():
    async with start_port(*KEYS) as (address, _):
        pool, endpoint, pid = ConnectionPool(CLIENT_KEY), create_endpoint(address), find_front_pid(address)
        await pool.connect(endpoint)
        connection = pool.get_peer(endpoint).connection
        os.kill(pid, signal.SIGKILL)
        await wait_until(lambda: find_front_pid(address) not in (None, pid))
        assert await pool.call(endpoint, Echo(), str) == "validator" and not connection.is_closed
        for name, key in KEYS.items():
            while (
                await asyncio.gather(call_once(create_endpoint(address, key)), return_exceptions=True)
            ) != [name]:
                await asyncio.sleep(0.01)
        await pool.close()


@run_async
async def test_hello_may_arrive_byte_by_byte_and_other_protocols_are_closed():
    async with start_port("validator") as (address, _):
        reader, writer = await open_stream(address)
        for byte in create_hello(routes.format_key_route(SERVER_KEY.public_key)):
            writer.write(bytes([byte]))
            await asyncio.sleep(0)
        assert await reader.readexactly(3) == b"\x16\x03\x03"
        writer.close()
        reader, writer = await open_stream(address)
        writer.write(b"GET / HTTP/1.1\r\n\r\n")
        assert await reader.read() == b""
        writer.close()


@run_async
async def test_floods_and_a_paused_server_neither_exhaust_the_front_nor_displace_another_source():
    descriptor_limit, limits = 256, resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, limits[1]))
    async with AsyncExitStack() as stack:
        try:
            address, _ = await stack.enter_async_context(start_port("validator"))
        finally:
            resource.setrlimit(resource.RLIMIT_NOFILE, limits)
        paused = stack.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET))
        paused.connect(format_channel_name(address, OWNER))
        paused.send(b"0 server/paused")
        assert paused.recv(100).startswith(front.ATTACHED)

        async def connect_from(host, data):
            reader, writer = await open_stream(address, local_addr=(host, 0))
            stack.callback(writer.close)
            writer.write(data)
            return reader, writer

        hello, paused_hello = create_hello(b"server/validator"), create_hello(b"server/paused")
        reader, writer = await connect_from("127.0.0.2", hello[:100])
        for data in (b"", hello[:100], paused_hello) * descriptor_limit:
            await connect_from("127.0.0.3", data)
        assert await call_once(create_endpoint(address)) == "validator"
        assert count_descriptors(find_front_pid(address)) < descriptor_limit // 2
        writer.write(hello[100:])
        assert await reader.readexactly(3) == b"\x16\x03\x03"

        # The connections that waited in the front follow those in the channel, once the server continues.
        await connect_from("127.0.0.2", paused_hello)
        source = None
        while source != "127.0.0.2":
            message, (descriptor,), _, _ = await asyncio.to_thread(socket.recv_fds, paused, 1 << 15, 1)
            with socket.socket(fileno=descriptor) as stream:
                source = stream.getpeername()[0]
            assert message == paused_hello
