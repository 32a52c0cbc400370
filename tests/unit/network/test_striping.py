"""Bodies over several connections. The limits of these tests make a session on loopback open all of them."""

import asyncio
import random
import socket
import struct
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import replace

import pytest

from fedvault.errors import UnavailableError
from fedvault.network import sockets
from fedvault.network.body_sender import MAX_COPY_CREDIT_BYTES, compute_connection_count
from fedvault.network.limits import BODY_WINDOW_BYTES, DEFAULT_LIMITS, MAX_DATA_CONNECTIONS
from fedvault.runtime.tasks import start_tasks
from tests.unit.network.body_service import DATA, Service
from tests.unit.network.support import (
    CLIENT,
    STRIPED_LIMITS,
    Echo,
    Relay,
    Transfer,
    expect_error,
    get_raw_connection,
    join_data_connections,
    open_stream,
    run_async,
    start_pair,
    wait_until,
)

LENGTH = 6_000_000


class Paths(Relay):
    """A relay that forwards nothing on the connections in `stalled`, which are numbered from 0."""

    def __init__(self, address):
        super().__init__(address)
        self.stalled, self.byte_counts, self.client_writers = set(), [], []

    async def accept_connection(self, reader, writer):
        index = len(self.byte_counts)
        self.byte_counts.append(0)
        self.client_writers.append(writer)
        server_reader, server_writer = await open_stream(self.address)
        self.tasks.append(asyncio.create_task(self.forward(reader, server_writer, index)))
        self.tasks.append(asyncio.create_task(self.forward(server_reader, writer, index)))

    async def forward(self, reader, writer, index):
        try:
            while data := await reader.read(50_000):
                await wait_until(lambda: index not in self.stalled)
                self.byte_counts[index] += len(data)
                writer.write(data)
                await writer.drain()
        finally:
            writer.close()


@asynccontextmanager
async def start_session(service, limits=STRIPED_LIMITS):
    """Yield (pool, relay, server, control), with every data connection joined."""
    async with (
        start_pair(service, limits, limits=limits, **service.options) as (pool, _, server),
        Paths(server.address) as relay,
    ):
        control, _ = await join_data_connections(pool, relay.endpoint, server)
        yield pool, relay, server, control


async def check_round_trip(pool, endpoint, length=LENGTH, start=0):
    body, into = DATA[start : start + length], bytearray(length)
    await pool.call(endpoint, Transfer(), None, body=body, into=memoryview(into))
    assert into == body


@pytest.mark.parametrize(
    ("body_bytes", "round_trip", "expected_count"),
    [(10**9, 0.002, 1), (100_000, 0.09, 1), (780_000, 0.09, 3), (LENGTH, 0.02, 4), (10**9, 0.09, 16)],
)
def test_connection_count_follows_the_bytes_and_the_round_trip(body_bytes, round_trip, expected_count):
    assert compute_connection_count(body_bytes, round_trip, DEFAULT_LIMITS) == expected_count


@pytest.mark.parametrize(("segment_bytes", "expected_count"), [(536, 16), (1448, 16), (8948, 3), (29_974, 1)])
def test_larger_segments_need_fewer_connections(segment_bytes, expected_count):
    assert compute_connection_count(6 * 10**6, 0.09, DEFAULT_LIMITS, segment_bytes) == expected_count


@run_async
async def test_loopback_has_no_data_connection():
    service = Service()
    async with start_pair(service, **service.options) as (pool, endpoint, server):
        await check_round_trip(pool, endpoint, len(DATA))
        assert server.connection_count == 1


@pytest.mark.parametrize("allocation_delay", [None, 0.02])
@run_async
async def test_bodies_use_every_data_connection_and_are_counted_once(allocation_delay):
    service, lengths = Service(allocation_delay), [1, 16_384, 262_145, BODY_WINDOW_BYTES + 1, LENGTH]
    async with start_session(service) as (pool, relay, _, _):
        await asyncio.gather(*(check_round_trip(pool, relay.endpoint, item, item) for item in lengths))
        await wait_until(lambda: service.held_count == 0)
        peer = pool.get_peer(relay.endpoint)
        assert peer.sent_body_bytes == peer.received_body_bytes == sum(lengths)
        assert relay.byte_counts[0] < 30_000 < min(relay.byte_counts[1:])


@run_async
async def test_call_opens_the_data_connections_that_it_needs():
    service = Service()
    async with start_pair(service, STRIPED_LIMITS, **service.options) as (pool, endpoint, server):
        await check_round_trip(pool, endpoint)
        await wait_until(lambda: server.connection_count == 1 + MAX_DATA_CONNECTIONS)


@run_async
async def test_pieces_may_overtake_their_request_and_their_reply():
    def stall_and_reply(call):
        relay.stalled.add(0)
        return service(call)

    service, length = Service(), 500_000
    async with (
        start_pair(stall_and_reply, STRIPED_LIMITS, **service.options) as (pool, _, server),
        Paths(server.address) as relay,
    ):
        _, remote = await join_data_connections(pool, relay.endpoint, server)
        relay.stalled.add(0)
        task = asyncio.create_task(check_round_trip(pool, relay.endpoint, length))
        await wait_until(
            lambda: [item.received_bytes for item in remote.incoming_bodies.values()] == [length]
        )
        relay.stalled.clear()
        await wait_until(lambda: pool.get_peer(relay.endpoint).received_body_bytes == length)
        assert not task.done()
        relay.stalled.clear()
        await task


@run_async
async def test_reply_of_another_length_fails_only_its_call():
    service = Service()
    async with start_session(service) as (pool, relay, server, control):
        for into_length in (100_000, 2_000_000):
            call = pool.call(
                relay.endpoint, Transfer(1_000_000), None, into=memoryview(bytearray(into_length))
            )
            await expect_error(call, "unavailable", "expected")
        await wait_until(lambda: service.held_count == 0)
        assert not control.is_closed and server.connection_count == 1 + MAX_DATA_CONNECTIONS


@pytest.mark.parametrize("credit_bytes", [MAX_COPY_CREDIT_BYTES, 0])
@run_async
async def test_pieces_of_a_stalled_connection_take_another(credit_bytes, monkeypatch):
    """Copies of pieces whose acknowledgement is only late can use up the credit."""
    monkeypatch.setattr("fedvault.network.body_sender.MAX_COPY_CREDIT_BYTES", credit_bytes)
    service = Service()
    async with start_session(service) as (pool, relay, server, _):
        relay.stalled.add(3)
        await check_round_trip(pool, relay.endpoint, 3_000_000)
        assert server.connection_count == 1 + MAX_DATA_CONNECTIONS
        # The late copies belong to no call.
        relay.stalled.clear()
        await check_round_trip(pool, relay.endpoint)


@run_async
async def test_control_connection_replaces_data_connections_that_all_stall():
    service = Service()
    async with start_session(service, replace(STRIPED_LIMITS, data_connection_timeout=0.2)) as started:
        pool, relay, _, control = started
        relay.stalled.update(range(1, 1 + MAX_DATA_CONNECTIONS))
        await check_round_trip(pool, relay.endpoint)
        assert not control.data_connections and not pool.is_down(relay.endpoint)


@run_async
async def test_small_call_does_not_wait_for_stalled_pieces():
    service = Service()
    async with start_session(service) as (pool, relay, _, _):
        relay.stalled.update(range(1, 1 + MAX_DATA_CONNECTIONS))
        task = asyncio.create_task(check_round_trip(pool, relay.endpoint))
        await wait_until(lambda: service.held_count)
        assert await pool.call(relay.endpoint, Echo(b"a"), bytes) == b"a"
        relay.stalled.clear()
        await task


@pytest.mark.parametrize("seed", range(6))
@run_async
async def test_random_losses_of_data_connections_and_cancellations_fail_no_call(seed):
    generator, service, outcomes = random.Random(seed), Service([None, 0, 0.001][seed % 3]), []
    limits = replace(STRIPED_LIMITS, data_reconnect_delay=0)
    async with start_pair(service, limits, limits=limits, **service.options) as (pool, endpoint, server):
        control, remote = await join_data_connections(pool, endpoint, server)

        async def run_worker():
            for _ in range(20):
                start, length = generator.randrange(1000), int(generator.random() ** 3 * 3_000_000) + 1
                task = asyncio.create_task(check_round_trip(pool, endpoint, length, start))
                for _ in range(generator.randrange(8)):
                    await asyncio.sleep(0)
                if connections := list(generator.choice([control, remote]).data_connections.values()):
                    generator.choice(connections).close(UnavailableError("lost"))
                outcomes.append(generator.random() < 0.3 and task.cancel())
                if not outcomes[-1]:
                    await task

        await asyncio.gather(*(run_worker() for _ in range(6)))
        await wait_until(lambda: service.held_count == 0 and not server.tasks and not remote.incoming_bodies)
        assert set(outcomes) == {False, True}
        assert not control.is_closed
        assert control.sender.window_bytes == BODY_WINDOW_BYTES
    assert server.get_usage(CLIENT.organization).buffered_bytes == 0


@pytest.mark.parametrize("side", ["client", "server"])
@run_async
async def test_data_connections_end_with_their_session(side):
    service = Service()
    async with start_session(service) as (pool, relay, server, control):
        relay.stalled.update(range(1, 1 + MAX_DATA_CONNECTIONS))
        call = asyncio.create_task(check_round_trip(pool, relay.endpoint))
        await wait_until(lambda: service.held_count)
        (remote,) = server.sessions.values()
        (control if side == "client" else remote).close(UnavailableError("lost"))
        # The pool would repeat the call in a new session.
        call.cancel()
        await wait_until(lambda: control.is_closed and server.connection_count == 0)
        assert (service.held_count, control.opener.connections, server.sessions) == (0, [], {})


@run_async
async def test_waiting_sender_that_is_reset_before_its_turn_closes(monkeypatch):
    """uvloop closes the handle of a reset socket, and keeps it if a writer was registered."""
    async with start_session(Service()) as (pool, relay, _, control):
        connections, waiting_sockets = list(control.data_connections.values()), set()

        def report_full_socket(stream):
            waiting_sockets.add(stream)
            return 0, 2**30

        def require_turn(party, is_exempt=False):
            return control.turns.read_clock() if is_exempt else None

        monkeypatch.setattr(sockets, "read_send_state", report_full_socket)
        monkeypatch.setattr(control.turns, "start_step", require_turn)
        async with start_tasks(check_round_trip(pool, relay.endpoint)):
            await wait_until(lambda: waiting_sockets)
            for writer in relay.client_writers[1:]:
                linger = struct.pack("ii", 1, 0)
                writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
                writer.transport.abort()
            await wait_until(lambda: all(connection.is_closed for connection in connections))


@run_async
async def test_idle_data_connections_close_before_a_session_that_is_in_use():
    limits = replace(STRIPED_LIMITS, idle_ping_interval=0.05, idle_timeout=1.0)
    async with (
        start_pair(lambda call: asyncio.Future(), limits) as (pool, endpoint, server),
        start_tasks(pool.call(endpoint, Echo(), None)) as (call,),
    ):
        await pool.connect(endpoint, 1)
        opener = pool.get_peer(endpoint).connection.opener
        assert len(opener.connections) == MAX_DATA_CONNECTIONS
        await wait_until(lambda: not opener.connections and server.connection_count == 1)
        assert not call.done()


@run_async
async def test_pool_moves_its_data_connections_from_the_least_recently_used_session():
    limits = replace(STRIPED_LIMITS, max_data_connections=2 * MAX_DATA_CONNECTIONS)
    async with start_pair(client_limits=limits) as (pool, _, server), AsyncExitStack() as stack:
        relays = [await stack.enter_async_context(Relay(server.address)) for _ in range(3)]
        controls = [
            (await join_data_connections(pool, relays[index].endpoint, server))[0] for index in (0, 1, 0, 2)
        ]
        assert [len(control.data_connections) for control in controls] == [16, 0, 16, 16]


@run_async
async def test_full_server_closes_data_connections_first():
    service, limits = Service(), replace(STRIPED_LIMITS, max_connections_per_organization=5)
    async with start_pair(service, limits, limits=limits, **service.options) as (pool, endpoint, server):
        control = await get_raw_connection(pool, endpoint)
        await check_round_trip(pool, endpoint)
        await wait_until(lambda: server.connection_count <= 5)
        await check_round_trip(pool, endpoint)
        assert not control.is_closed


@run_async
async def test_body_uses_only_the_connections_that_it_needs():
    service = Service()
    async with start_session(service) as started:
        pool, relay, server, _ = started
        (remote,) = server.sessions.values()
        remote.segment_bytes = 1448
        remote.round_trip = 2.5 * STRIPED_LIMITS.byte_seconds_per_connection / LENGTH
        await pool.call(relay.endpoint, Transfer(LENGTH), None, into=memoryview(bytearray(LENGTH)))
        # A connection is replaced if the test's process is so slow that it seems stalled.
        assert 3 <= sum(count > 30_000 for count in relay.byte_counts) < MAX_DATA_CONNECTIONS


@run_async
async def test_first_timeout_closes_every_connection_that_may_be_lost_too():
    """With a round trip of 0, the body uses one connection at a time."""
    service = Service()
    async with start_session(service, replace(STRIPED_LIMITS, data_connection_timeout=0.5)) as started:
        pool, relay, server, _ = started
        (remote,) = server.sessions.values()
        remote.round_trip = 0.0
        relay.stalled.update(range(1, 1 + MAX_DATA_CONNECTIONS))
        call = pool.call(relay.endpoint, Transfer(LENGTH), None, into=memoryview(bytearray(LENGTH)))
        async with start_tasks(call) as (task,):
            await wait_until(lambda: len(remote.data_connections) < MAX_DATA_CONNECTIONS)
            # Only a connection that took a piece after the first one can remain.
            assert len(remote.data_connections) < MAX_DATA_CONNECTIONS // 2
            await task
