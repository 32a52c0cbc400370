"""A peer that lies in the frames of a session: pieces, acknowledgements and joins."""

import asyncio
import random
from dataclasses import replace

import pytest

from fedvault.errors import FedvaultError, InvalidInputError
from fedvault.formats.encoding import encode
from fedvault.network import frames
from fedvault.network.body_sender import MAX_UNACKNOWLEDGED_PIECES
from fedvault.network.dispatch import MAX_EARLY_BODIES
from fedvault.network.incoming_body import IncomingBody
from fedvault.network.limits import BODY_WINDOW_BYTES, MAX_DATA_CONNECTIONS, MIN_PIECE_BYTES
from fedvault.network.pool import ConnectionPool
from tests.unit.network.body_service import DATA, Service
from tests.unit.network.support import (
    CLIENT,
    CLIENT_KEY,
    OTHER_KEY,
    STRIPED_LIMITS,
    Echo,
    Transfer,
    expect_error,
    get_raw_connection,
    join_data_connections,
    run_async,
    start_pair,
    wait_until,
)

STALE = b"\xff"


def test_ranges_count_each_byte_once():
    for seed in range(2000):
        generator, body, offsets = random.Random(seed), IncomingBody(1, 40), set()
        for _ in range(20):
            start = generator.randrange(40)
            end = min(40, start + generator.choice([1, 2, 3, 15]))
            assert body.add_range(start, end) == len(set(range(start, end)) - offsets), seed
            offsets.update(range(start, end))
            assert body.received_bytes == len(offsets), seed


def test_table_of_ranges_is_bounded():
    body = IncomingBody(1, 10**9)
    for start in range(0, 200 * MIN_PIECE_BYTES, 2 * MIN_PIECE_BYTES):
        body.check_piece(start + MIN_PIECE_BYTES)
        body.add_range(start, start + MIN_PIECE_BYTES)
    with pytest.raises(InvalidInputError, match="separate ranges"):
        for start in range(MIN_PIECE_BYTES + 1, MIN_PIECE_BYTES + 300, 2):
            body.check_piece(start + 1)
            body.add_range(start, start + 1)


async def send_piece(sender, receiver, call_id, offset, data):
    """Return once the `receiver` end has parsed the piece."""
    piece_count = receiver.parser.piece_count
    sender.send_frame(frames.DATA, call_id, data, offset)
    await wait_until(lambda: receiver.parser.piece_count > piece_count)


@pytest.mark.parametrize("is_upload", [False, True])
@run_async
async def test_body_ends_only_without_a_gap_and_is_never_written_afterwards(is_upload, monkeypatch):
    buffer, calls = bytearray(STALE * 300), []

    def handle_call(call):
        calls.append(call)
        return asyncio.Future()

    pair = start_pair(handle_call, STRIPED_LIMITS, allocate_body=lambda *_: memoryview(buffer))
    async with pair as (pool, endpoint, server):
        control, remote = await join_data_connections(pool, endpoint, server)
        liar, victim = (control, remote) if is_upload else (remote, control)
        monkeypatch.setattr(liar, "handle_acknowledgement", lambda payload: None)
        if is_upload:
            control.send_frame(frames.REQUEST, 1, encode(Echo()), 300)
            is_complete = calls.__len__
        else:
            is_complete = asyncio.create_task(pool.call(endpoint, Echo(), None, into=memoryview(buffer))).done
            await wait_until(lambda: calls)
            remote.send_frame(frames.REPLY, 1, encode(None), 300)
        await wait_until(lambda: victim.incoming_bodies)
        for index, (offset, length) in enumerate([(0, 150), (0, 150), (151, 149), (200, 100), (1, 149)], 1):
            await send_piece(
                liar.data_connections[index], victim.data_connections[index], 1, offset, bytes(length)
            )
        assert not is_complete() and buffer.count(STALE) == 1

        # This piece starts before the body is complete, and ends afterwards.
        slow, slow_receiver = liar.data_connections[7], victim.data_connections[7]
        send_bytes(slow, frames.HEADER.pack(frames.DATA, 1, 300, 0) + bytes(100))
        await wait_until(lambda: slow_receiver.parser.missing_piece_bytes == 200)
        await send_piece(liar.data_connections[8], victim.data_connections[8], 1, 150, bytes(1))
        await wait_until(is_complete)
        send_bytes(slow, STALE * 200)
        await send_piece(slow, slow_receiver, 1, 0, STALE * 300)
        await wait_until(lambda: slow_receiver.parser.piece_count == 2)
        assert buffer == bytes(300)


def send_bytes(connection, data):
    connection._queue.append(data)
    connection.queued_bytes += len(data)
    connection.schedule_flush()


@pytest.mark.parametrize(
    "pieces",
    [
        [(1, BODY_WINDOW_BYTES)],
        [(1, 2**64 - 1)],
        [(1, BODY_WINDOW_BYTES // 2), (2, BODY_WINDOW_BYTES // 2)],
        [(call_id, 0) for call_id in range(1, MAX_EARLY_BODIES + 2)],
    ],
)
@run_async
async def test_pieces_without_a_request_are_bounded(pieces):
    async with start_pair(client_limits=STRIPED_LIMITS) as (pool, endpoint, server):
        control, remote = await join_data_connections(pool, endpoint, server)
        connection, usage = control.data_connections[1], server.get_usage(CLIENT.organization)
        for call_id, offset in pieces:
            connection.send_frame(frames.DATA, call_id, b"x", offset)
        await wait_until(lambda: connection.is_closed)
        assert usage.buffered_bytes == sum(len(body.spool) for body in remote.incoming_bodies.values())
        assert usage.buffered_bytes <= BODY_WINDOW_BYTES
        await pool.close()
        await wait_until(lambda: server.connection_count == 0)
        assert usage.buffered_bytes == 0


@run_async
async def test_request_shorter_than_its_early_piece_ends_the_session(monkeypatch):
    service = Service()
    async with start_pair(service, STRIPED_LIMITS, **service.options) as (pool, endpoint, server):
        control, remote = await join_data_connections(pool, endpoint, server)
        monkeypatch.setattr(control, "handle_acknowledgement", lambda payload: None)
        await send_piece(control.data_connections[1], remote.data_connections[1], 1, 100, bytes(100))
        control.send_frame(frames.REQUEST, 1, encode(Echo()), 100)
        await wait_until(lambda: server.connection_count == 0)
        assert service.held_count == service.abandoned_count == 0


@pytest.mark.parametrize(
    "case", ["other key", "unknown id", "own id", "index 0", "used index", "full", "late"]
)
@run_async
async def test_invalid_join_closes_only_its_connection(case):
    find_identity = {key.public_key: CLIENT for key in (CLIENT_KEY, OTHER_KEY)}.get
    async with start_pair(client_limits=STRIPED_LIMITS, find_identity=find_identity) as (pool, peer, server):
        control, remote = await join_data_connections(pool, peer, server)
        if case != "full":
            remote.data_connections[1].close(InvalidInputError("leaves room for one"))
        joined = dict(remote.data_connections)
        joiner = await get_raw_connection(
            ConnectionPool(OTHER_KEY if case == "other key" else CLIENT_KEY), peer
        )
        if case == "late":
            joiner.send_frame(frames.NOTIFICATION, 0, encode(Echo()))
        session_id = {"unknown id": bytes(32), "own id": joiner.export_session_id()}.get(
            case, remote.session_id
        )
        joiner.send_frame(frames.JOIN, {"index 0": 0, "used index": 2}.get(case, 99), session_id)
        await wait_until(lambda: joiner.is_closed)
        assert remote.data_connections == joined and not control.is_closed


@run_async
async def test_data_connections_end_with_the_authorization():
    identities = {CLIENT_KEY.public_key: CLIENT}
    async with start_pair(client_limits=STRIPED_LIMITS, find_identity=identities.get) as (pool, peer, server):
        _, remote = await join_data_connections(pool, peer, server)
        identities.clear()
        await expect_error(pool.call(peer, Echo(), bytes), "unauthorized")
        assert not remote.data_connections


@run_async
async def test_client_that_acknowledges_nothing_holds_no_reply_beyond_the_timeout(monkeypatch):
    service, limits = Service(), replace(STRIPED_LIMITS, data_connection_timeout=0.1)
    async with start_pair(service, STRIPED_LIMITS, limits=limits) as (pool, endpoint, server):
        control, remote = await join_data_connections(pool, endpoint, server)
        monkeypatch.setattr(control, "send_acknowledgements", lambda: None)
        await pool.call(endpoint, Transfer(1_000_000), None, into=memoryview(bytearray(1_000_000)))
        await wait_until(lambda: service.held_count == 0)
        assert not remote.data_connections


def send_random_frame(generator, control, call_id, payloads, kinds):
    kind = generator.choice(kinds)
    connections = list(control.data_connections.values()) if kind == frames.DATA else []
    if kind == frames.ACKNOWLEDGE:
        payload = frames.PIECE_COUNT.pack(generator.randrange(40), generator.randrange(3))
    else:
        payload = generator.choice([b"x", b"12345"] if kind == frames.DATA else payloads)
    body_length = generator.choice([0, 0, 5] if kind == frames.DATA else [0, 5, 6, 10])
    generator.choice([control, *connections[:3]]).send_frame(kind, call_id, payload, body_length)


@pytest.mark.parametrize("allocation_delay", [None, 0])
@run_async
async def test_server_survives_arbitrary_frames_of_a_session(allocation_delay, caplog):
    service, payloads = Service(allocation_delay), [encode(Echo()), encode(Transfer(300_000)), DATA[:32]]
    kinds = [frames.DATA] * 20 + [frames.REQUEST, frames.CANCEL, frames.ECHO, frames.ACKNOWLEDGE, frames.JOIN]
    async with start_pair(service, STRIPED_LIMITS, **service.options) as (pool, endpoint, server):
        usage = server.get_usage(CLIENT.organization)
        for seed in range(60):
            generator = random.Random(seed)
            control, _ = await join_data_connections(pool, endpoint, server)
            control.handle_acknowledgement = lambda payload: None
            for call_id in range(1, 12):
                send_random_frame(generator, control, call_id, payloads, [frames.REQUEST])
                for _ in range(4):
                    send_random_frame(generator, control, call_id + generator.randint(-1, 1), payloads, kinds)
                    if generator.random() < 0.5:
                        await asyncio.sleep(0)
            control.send_frame(0, 0)
            await wait_until(lambda: control.is_closed and not (server.connection_count or server.tasks))  # noqa: B023
            assert (service.held_count, usage.call_count, usage.buffered_bytes) == (0, 0, 0), seed
            assert not server.sessions and not usage.data_connections, seed
    assert service.abandoned_count
    assert not caplog.text


@run_async
async def test_client_survives_arbitrary_frames_of_a_session(caplog):
    kinds = [frames.DATA] * 16 + [frames.REPLY] * 3 + [frames.ACCEPT_BODY, frames.ACKNOWLEDGE]
    outcomes, pair = set(), start_pair(lambda call: asyncio.Future(), STRIPED_LIMITS, **Service(999).options)
    async with pair as (pool, endpoint, server):
        for seed in range(80):
            generator = random.Random(seed)
            _, remote = await join_data_connections(pool, endpoint, server)
            remote.handle_acknowledgement = lambda payload: None
            buffers = [memoryview(bytearray(STALE * length)) for length in (5, 6, 10)]
            body = DATA[: MAX_DATA_CONNECTIONS * MIN_PIECE_BYTES]
            calls = (pool.call(endpoint, Echo(), None, body=body, into=into) for into in buffers)
            results = asyncio.gather(*calls, return_exceptions=True)
            await wait_until(lambda: len(server.tasks) == 3)
            for _ in range(40):
                send_random_frame(generator, remote, generator.randrange(5), [encode(None)], kinds)
                await asyncio.sleep(0)
            remote.send_frame(0, 0)
            for result, buffer in zip(await results, buffers, strict=True):
                assert isinstance(result, FedvaultError) or STALE not in buffer.obj, seed
                outcomes.add(result and result.code)
            await wait_until(lambda: not server.connection_count and not server.tasks)
    assert outcomes == {None, "unavailable"}
    assert not caplog.text


@pytest.mark.parametrize("is_client_lying", [False, True])
@run_async
async def test_message_on_a_data_connection_is_rejected_at_its_header(is_client_lying):
    async with start_pair(client_limits=STRIPED_LIMITS) as (pool, endpoint, server):
        control, remote = await join_data_connections(pool, endpoint, server)
        liar = (control if is_client_lying else remote).data_connections[1]
        send_bytes(liar, frames.HEADER.pack(frames.PING, 0, 1, 0))
        await wait_until(lambda: liar.is_closed)
        assert not control.is_closed


@run_async
async def test_unacknowledged_pieces_are_bounded(monkeypatch):
    service, limits = Service(), replace(STRIPED_LIMITS, data_reconnect_delay=600)
    async with start_pair(service, limits, limits=limits) as (pool, endpoint, server):
        control, remote = await join_data_connections(pool, endpoint, server)
        send_acknowledgements = control.send_acknowledgements
        monkeypatch.setattr(control, "send_acknowledgements", lambda: None)
        for connection in list(remote.data_connections.values())[1:]:
            connection.close(InvalidInputError("leaves one data connection"))
        await wait_until(lambda: len(control.data_connections) == 1)
        (parser,) = (connection.parser for connection in control.data_connections.values())
        calls = asyncio.gather(
            *(pool.call(endpoint, Transfer(1), None, into=memoryview(bytearray(1))) for _ in range(200))
        )
        await wait_until(
            lambda: service.held_count == 200 and parser.piece_count >= MAX_UNACKNOWLEDGED_PIECES
        )
        await asyncio.sleep(0.05)
        assert parser.piece_count == MAX_UNACKNOWLEDGED_PIECES
        monkeypatch.undo()
        send_acknowledgements()
        await calls
