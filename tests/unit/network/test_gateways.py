"""Sessions through gateways: correct ones, misbehaving ones, and targets without the ledger's key."""

import asyncio
import random
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import replace
from functools import partial
from types import SimpleNamespace

import pytest

from fedvault.errors import InvalidInputError, UnavailableError
from fedvault.formats.config import Endpoint, Identity
from fedvault.formats.encoding import encode
from fedvault.formats.signatures import SigningKey
from fedvault.network import frames, routes
from fedvault.network.gateway import OPENING_BYTES, UNPROVED_REASON, Gateway
from fedvault.network.limits import STREAM_WINDOW_BYTES, Limits
from fedvault.network.pool import ANY_SERVER_KEY, ConnectionPool
from fedvault.network.server import Reply, Server
from fedvault.network.sockets import configure_data_socket
from fedvault.network.streams import RateLimit, StreamTarget
from fedvault.network.tunnels import LINKS_PER_GATEWAY, Gateways, parse_gateways
from tests.unit.network.support import (
    CLIENT,
    CLIENT_KEY,
    OTHER_KEY,
    SERVER_KEY,
    Echo,
    Transfer,
    allocate_bytearray,
    create_endpoint,
    create_server,
    expect_error,
    run_async,
    wait_until,
)

GATEWAY_KEY = SigningKey(bytes([9]) * 32)
IDENTITIES = {
    CLIENT_KEY.public_key: CLIENT,
    GATEWAY_KEY.public_key: Identity("storage", "east-storage-0", "east"),
    OTHER_KEY.public_key: Identity("auditor", "audit", "audit"),
}
BODY = random.Random(0).randbytes(6 * STREAM_WINDOW_BYTES + 17)
SECRET = b"the plaintext of a request"
# Only the rules for gateways can end a session within a test's timeout.
LIMITS = Limits(ping_interval=0.5, gateway_timeout=1.5, dead_peer_timeout=600, handshake_timeout=600)


def handle_call(call):
    if isinstance(call.request, Echo):
        return call.request.value
    return Reply(bytes(call.body) == BODY[: len(call.body)], memoryview(BODY)[: call.request.length])


class ObservedGateway(Gateway):
    """`transform(send, payload)` decides what becomes of the bytes for the client.

    If `impostor` is set, it is the target of every stream.
    """

    def __init__(self, key, find_member, find_target, *arguments):
        super().__init__(key, find_member, lambda target: self.impostor or find_target(target), *arguments)
        self.impostor = None
        self.transform, self.multiplexers, self.seen = (lambda send, payload: send(payload)), [], bytearray()

    def create_multiplexer(self, connection, member):
        send_frame = connection.send_frame

        def intercept_frame(kind, call_id, payload=b"", body_length=0):
            if kind != frames.STREAM_BYTES:
                return send_frame(kind, call_id, payload, body_length)
            self.seen += payload
            self.transform(partial(send_frame, kind, call_id), payload)

        connection.send_frame = intercept_frame
        self.multiplexers.append(super().create_multiplexer(connection, member))
        return self.multiplexers[-1]


@asynccontextmanager
async def start_network(gateway_count=1, *, key=CLIENT_KEY, rate=1e12, limits=LIMITS):
    """Yield a pool that uses the gateways. `ledger` has the endpoints that they know, by key."""
    async with AsyncExitStack() as stack:

        async def start_server(server):
            stack.push_async_callback(server.close)
            await server.start("127.0.0.1:0")
            return server

        options = {"find_identity": IDENTITIES.get, "limits": limits}
        target = await start_server(create_server(handle_call, allocate_body=allocate_bytearray, **options))
        ledger, servers = {SERVER_KEY.public_key: Endpoint(target.address, SERVER_KEY.public_key)}, []
        for _ in range(gateway_count):
            servers.append(await start_server(Server(GATEWAY_KEY, handle_call, Echo, **options)))
            find_member = {CLIENT_KEY.public_key: "north"}.get
            servers[-1].gateway = ObservedGateway(
                GATEWAY_KEY, find_member, lambda item: ledger.get(item.public_key), rate, limits
            )
        create_pool = partial(ConnectionPool, key, limits=limits)
        gateways = Gateways([server.address for server in servers], create_pool, limits)
        stack.push_async_callback(gateways.close)

        def add_pool(**options):
            stack.push_async_callback((pool := create_pool(**options)).close)
            return pool

        yield SimpleNamespace(
            pool=add_pool(gateways=gateways),
            add_pool=partial(add_pool, gateways=gateways),
            direct_pool=add_pool(),
            # The client could not connect to this address, and the gateways do not use it.
            endpoint=create_endpoint("127.0.0.1:0"),
            target=target,
            servers=servers,
            gateways=[server.gateway for server in servers],
            ledger=ledger,
        )


async def transfer_body(pool, endpoint):
    reply = bytearray(len(BODY))
    assert await pool.call(endpoint, Transfer(len(BODY)), bool, body=BODY, into=memoryview(reply))
    assert reply == BODY


async def retry_call(function):
    """Only UnavailableError is retried, so any other error or a wrong result fails the test."""
    while True:
        try:
            return await function()
        except UnavailableError:
            await asyncio.sleep(0.01)


@run_async
async def test_many_sessions_share_few_connections_and_the_gateway_sees_no_plaintext():
    async with start_network(limits=Limits()) as network:
        pools, (gateway,) = [network.add_pool() for _ in range(12)], network.gateways
        await asyncio.gather(*(transfer_body(pool, network.endpoint) for pool in pools))
        assert await network.pool.call(network.endpoint, Echo(SECRET), bytes) == SECRET
        assert (network.servers[0].connection_count, gateway.stream_count) == (LINKS_PER_GATEWAY, 13)
        assert {item.peer_key for item in network.target.sessions.values()} == {CLIENT_KEY.public_key}
        assert len(gateway.seen) > 12 * len(BODY)
        assert SECRET not in gateway.seen and BODY[1000:1032] not in gateway.seen
        for pool in (network.pool, *pools):
            await pool.close()
        await wait_until(lambda: (gateway.stream_count, network.target.connection_count) == (0, 0))
        assert not any(item.buffered_bytes for item in gateway.multiplexers)


def alter_bytes(send, payload):
    send(payload[:-1] + bytes([payload[-1] ^ 1]))


def replay_bytes(send, payload):
    send(payload)
    send(payload)


def delay_bytes(send, payload):
    asyncio.get_running_loop().call_later(20, send, payload)


def create_trickle():
    """One byte arrives in each ping interval, so the session is never silent."""
    streams = {}

    def send_byte(stream_id):
        send, data = streams[stream_id]
        if data:
            send(bytes([data.pop(0)]))
        asyncio.get_running_loop().call_later(LIMITS.ping_interval / 2, send_byte, stream_id)

    def trickle(send, payload):
        if (stream_id := (id(send.func), send.args)) not in streams:
            asyncio.get_running_loop().call_soon(send_byte, stream_id)
        streams.setdefault(stream_id, (send, bytearray()))[1].extend(payload)

    return trickle


FAULTS = {
    "stall": lambda: lambda send, payload: None,
    "alter": lambda: alter_bytes,
    "replay": lambda: replay_bytes,
    "delay": lambda: delay_bytes,
    "trickle": create_trickle,
    "drop": lambda: lambda send, payload: send.func(frames.STREAM_CLOSE, send.args[1], b"dropped"),
    "forged alert": lambda: lambda send, payload: send(bytes.fromhex("15030300020278")),
}


@pytest.mark.parametrize("honest_bytes", [0, 3 * STREAM_WINDOW_BYTES])
@pytest.mark.parametrize("fault", FAULTS)
@run_async
async def test_client_leaves_a_faulty_gateway(fault, honest_bytes):
    async with start_network(2) as network:
        (faulty, correct), misbehave = network.gateways, FAULTS[fault]()
        faulty.transform = lambda send, payload: (
            misbehave(send, payload) if len(faulty.seen) > honest_bytes else send(payload)
        )
        await retry_call(partial(transfer_body, network.pool, network.endpoint))
        assert len(faulty.seen) > honest_bytes and len(correct.seen) > len(BODY) - honest_bytes
        # What has arrived is not sent again.
        assert len(correct.seen) < len(BODY) - honest_bytes + STREAM_WINDOW_BYTES
        seen_bytes = len(faulty.seen)
        assert await network.add_pool().call(network.endpoint, Echo(SECRET), bytes) == SECRET
        assert fault in ("delay", "trickle") or len(faulty.seen) == seen_bytes


@pytest.mark.parametrize("closed", ["stream", "link"])
@run_async
async def test_client_leaves_a_gateway_that_ends_an_old_session_at_a_request(closed):
    async with start_network(2, limits=replace(LIMITS, gateway_timeout=3)) as network:
        faulty, correct = network.gateways
        await network.pool.connect(network.endpoint)
        await asyncio.sleep(6.5)
        (multiplexer,) = faulty.multiplexers
        ended = multiplexer.streams[1] if closed == "stream" else multiplexer.connection
        reason = "closed" if closed == "stream" else UnavailableError("closed")
        faulty.transform = lambda *_: asyncio.get_running_loop().call_soon(ended.close, reason)
        call = network.pool.call(network.endpoint, Echo(SECRET), bytes)
        await expect_error(call, "unavailable", f"through the gateway {network.servers[0].address}")
        assert await network.pool.call(network.endpoint, Echo(SECRET), bytes) == SECRET
        assert (correct.stream_count, len(faulty.multiplexers)) == (1, 1)


@run_async
async def test_server_on_a_gateways_port_is_reached_through_that_gateway_also_after_a_reset():
    async with start_network(2) as network:
        endpoint = create_endpoint(network.servers[1].address)
        for _ in range(2):
            await transfer_body(network.pool, endpoint)
            call = asyncio.create_task(transfer_body(network.pool, endpoint))
            await asyncio.sleep(0)
            for multiplexer in network.gateways[1].multiplexers:
                multiplexer.connection.close(UnavailableError("reset"))
            await call
        assert not network.gateways[0].seen


@run_async
async def test_client_leaves_a_gateway_that_ends_new_sessions_with_a_server_on_its_own_port():
    async with start_network(2, limits=Limits(gateway_timeout=600)) as network:
        (correct, faulty), drop_stream = network.gateways, FAULTS["drop"]()
        faulty.transform = lambda send, payload: (
            drop_stream(send, payload) if len(faulty.seen) > STREAM_WINDOW_BYTES else send(payload)
        )
        reply, endpoint = bytearray(len(BODY)), create_endpoint(network.servers[1].address)
        assert await network.pool.call(endpoint, Transfer(len(BODY)), bool, into=memoryview(reply))
        assert reply == BODY and correct.seen
        assert sum(item.last_stream_id for item in faulty.multiplexers) == 1


@run_async
async def test_client_leaves_a_gateway_that_refuses_it_in_the_name_of_an_unpinned_server():
    async with start_network(2, limits=Limits(gateway_timeout=600)) as network:
        impostor = Server(OTHER_KEY, handle_call, Echo, find_identity={GATEWAY_KEY.public_key: CLIENT}.get)
        await impostor.start("127.0.0.1:0")
        network.ledger[ANY_SERVER_KEY] = network.ledger[SERVER_KEY.public_key]
        network.gateways[0].impostor = Endpoint(impostor.address, OTHER_KEY.public_key)
        endpoint = SimpleNamespace(address="127.0.0.1:0", public_key=ANY_SERVER_KEY)
        await expect_error(network.pool.call(endpoint, Echo(SECRET), bytes), "unauthorized")
        assert await network.pool.call(endpoint, Echo(SECRET), bytes) == SECRET
        await impostor.close()


@run_async
async def test_unreachable_gateway_delays_no_later_session_and_gets_its_turn_once_it_answers():
    async with start_network(2, limits=replace(LIMITS, gateway_timeout=3)) as network:
        (first, second), server, accepted = network.gateways, network.servers[1], []
        accept_connection, server.accept_connection = server.accept_connection, accepted.append

        async def replace_session():
            for multiplexer in first.multiplexers:
                multiplexer.connection.close(UnavailableError("reset"))
            await wait_until(lambda: not network.pool.has_connection(network.endpoint))
            await network.pool.connect(network.endpoint)

        for _ in range(6):
            await replace_session()
        # One connection has timed out in a session's turn, and the other is the attempt in the background.
        assert len(accepted) == 2
        for stream in accepted:
            accept_connection(stream)
        server.accept_connection = accept_connection
        while not second.stream_count:
            await replace_session()


@run_async
async def test_client_leaves_a_throttling_gateway_but_stops_switching_if_all_are_as_slow():
    async with start_network(2, rate=2e5) as network:
        reply = memoryview(bytearray(3 << 20))
        assert await retry_call(
            partial(network.pool.call, network.endpoint, Transfer(len(reply)), bool, into=reply)
        )
        assert [
            sum(item.last_stream_id for item in gateway.multiplexers) for gateway in network.gateways
        ] == [1, 1]


@pytest.mark.parametrize("fault", ["down", "silent", "no gateway", "unauthorized"])
@run_async
async def test_first_call_succeeds_although_the_first_gateway_opens_no_stream(fault):
    async with start_network(2) as network:
        server = network.servers[0]
        if fault == "down":
            await server.close()
        elif fault == "silent":
            server.gateway.open_stream = lambda *arguments: None
        elif fault == "no gateway":
            server.gateway = None
        else:
            server.find_identity = lambda key: None
        assert await network.pool.call(network.endpoint, Echo(SECRET), bytes) == SECRET


@run_async
async def test_reset_behind_the_last_bytes_of_a_server_ends_the_stream():
    async with start_network(limits=Limits(ping_interval=600)) as network:
        accept_connection = network.target.accept_connection

        def accept_with_reset_on_close(stream, hello=b""):
            configure_data_socket(stream)
            accept_connection(stream, hello)

        network.target.accept_connection = accept_with_reset_on_close
        await network.pool.call(network.endpoint, Echo(), bytes)
        (connection,) = network.target.sessions.values()
        connection.send_frame(frames.PING, 0)
        await network.target.close()
        async with asyncio.timeout(30):
            await wait_until(lambda: network.pool.is_down(network.endpoint))


@run_async
async def test_gateway_refuses_a_key_that_is_no_members_and_its_refusal_is_not_final():
    async with start_network(key=OTHER_KEY, limits=Limits()) as network:
        call = network.pool.call(network.endpoint, Echo(), bytes)
        await expect_error(call, "unavailable", "forwards only for active members")
        assert network.target.connection_count == network.gateways[0].charged_bytes == 0


@pytest.mark.parametrize("kind", ["silent", "http", "other key", "closed port"])
@run_async
async def test_server_without_the_ledgers_key_gets_only_the_gateways_handshake(kind):
    received, other_calls = bytearray(), []

    async def record_bytes(reader, writer):
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n" if kind == "http" else b"")
        while data := await reader.read(1 << 16):
            received.extend(data)
        writer.close()

    other = Server(OTHER_KEY, other_calls.append, Echo, find_identity=lambda key: other_calls.append(key))
    await other.start("127.0.0.1:0")
    async with (
        start_network(limits=Limits(handshake_timeout=2 if kind == "silent" else 60)) as network,
        await asyncio.start_server(record_bytes, "127.0.0.1", 0) as mock,
    ):
        address = other.address if kind == "other key" else f"127.0.0.1:{mock.sockets[0].getsockname()[1]}"
        if kind == "closed port":
            mock.close()
        network.ledger[SERVER_KEY.public_key] = Endpoint(address, SERVER_KEY.public_key)
        link = await network.direct_pool.open_session(
            create_endpoint(network.servers[0].address, GATEWAY_KEY)
        )
        replies = []
        link.multiplexer = SimpleNamespace(
            handle_frame=lambda *frame: replies.append(frame[:3]),
            schedule_resumption=list,
            close=replies.append,
            streams={},
        )
        target = encode(StreamTarget(address, SERVER_KEY.public_key, ""))
        link.send_frame(frames.STREAM_OPEN, 1, target)
        await wait_until(lambda: replies)
        # The reason is the same for every kind, so it does not tell which ports are open.
        assert replies == [(frames.STREAM_CLOSE, 1, UNPROVED_REASON.encode())]
        if kind in ("silent", "http"):
            assert routes.parse_routes(bytes(received)) == [routes.format_key_route(SERVER_KEY.public_key)]
            assert len(received) <= 5 + int.from_bytes(received[3:5]) + 7
        # A client that does not wait for STREAM_READY loses its connection.
        link.send_frame(frames.STREAM_OPEN, 2, target)
        link.send_frame(frames.STREAM_BYTES, 2, SECRET)
        await wait_until(lambda: link.is_closed and not network.gateways[0].stream_count)
        assert SECRET not in received and not other_calls
    await other.close()


@run_async
async def test_gateway_connects_to_no_address_that_its_ledger_lacks():
    async with start_network(limits=Limits()) as network:
        endpoint = create_endpoint(network.target.address, OTHER_KEY)
        await expect_error(network.pool.call(endpoint, Echo(), bytes), "unavailable", "has no such server")
        assert network.gateways[0].charged_bytes == 0


@run_async
async def test_member_gets_only_its_quota_of_streams():
    async with start_network(limits=Limits(max_streams_per_member=3)) as network:
        pools = [network.add_pool() for _ in range(4)]
        for pool in pools[:3]:
            await pool.connect(network.endpoint)
        await expect_error(pools[3].connect(network.endpoint), "unavailable", "already has 3 streams")
        await pools[0].close()
        await retry_call(partial(pools[3].connect, network.endpoint))


@run_async
async def test_member_never_exceeds_its_rate_over_all_connections():
    rate = 2 * len(BODY)
    async with start_network(rate=rate, limits=Limits()) as network:
        loop, (gateway,) = asyncio.get_running_loop(), network.gateways
        start_time = loop.time()
        transfers = asyncio.gather(*(transfer_body(network.add_pool(), network.endpoint) for _ in range(3)))
        while not transfers.done():
            assert gateway.charged_bytes <= rate * (loop.time() - start_time + 1) + STREAM_WINDOW_BYTES // 4
            await asyncio.sleep(0.01)
        await transfers
        assert gateway.charged_bytes > 6 * len(BODY) + 3 * OPENING_BYTES


def test_rate_limit_saves_up_one_second_at_most():
    limit = RateLimit(100)
    limit.charge_bytes(100, 50.0)
    assert limit.compute_delay(50.0) == 0
    limit.charge_bytes(300, 50.0)
    assert (limit.compute_delay(50.0), limit.compute_delay(53.0)) == (3, 0)


@pytest.mark.parametrize("violation", ["window", "credit", "stream id"])
@run_async
async def test_client_that_breaks_the_flow_control_loses_its_connection(violation):
    async with start_network(limits=replace(LIMITS, ping_interval=60)) as network:
        link = await network.direct_pool.open_session(
            create_endpoint(network.servers[0].address, GATEWAY_KEY)
        )
        kinds, target = [], encode(StreamTarget("", SERVER_KEY.public_key, ""))
        link.multiplexer = SimpleNamespace(
            handle_frame=lambda kind, *_: kinds.append(kind), schedule_resumption=list, close=list, streams={}
        )
        link.send_frame(frames.STREAM_OPEN, 1, target)
        await wait_until(lambda: kinds == [frames.STREAM_READY])
        link.send_frame(
            *{
                "window": (frames.STREAM_BYTES, 1, bytes(STREAM_WINDOW_BYTES + 1)),
                "credit": (frames.STREAM_CREDIT, 1, b"", 1),
                "stream id": (frames.STREAM_OPEN, 1, target),
            }[violation]
        )
        await wait_until(lambda: link.is_closed and not network.target.connection_count)
        assert network.servers[0].get_usage("north").buffered_bytes == 0


def test_gateways_are_parsed_from_the_argument_or_else_the_environment(monkeypatch):
    monkeypatch.setenv("FEDVAULT_GATEWAY", "a.example:443, [::1]:7400,a.example:443")
    assert parse_gateways(None) == ["a.example:443", "[::1]:7400"]
    assert (parse_gateways("b.example:1"), parse_gateways("")) == (["b.example:1"], [])
    for text in ("a.example", "a.example:443,", "https://a.example:443", "a.example:0", "a b:1", "a\n:1"):
        with pytest.raises(InvalidInputError, match="expected HOST:PORT"):
            parse_gateways(text)
