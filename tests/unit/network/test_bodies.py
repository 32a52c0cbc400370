import asyncio
import gc
import random
import weakref
from collections import Counter
from contextlib import closing

import pytest

from fedvault.errors import RefusedError, UnavailableError
from fedvault.formats.encoding import encode
from fedvault.network import frames
from fedvault.network.limits import BODY_WINDOW_BYTES, Limits
from fedvault.network.server import Reply
from fedvault.network.tls import RECORD_BYTES, TlsSession
from tests.unit.network.body_service import DATA, Service
from tests.unit.network.support import (
    Echo,
    Relay,
    Transfer,
    allocate_bytearray,
    expect_error,
    get_raw_connection,
    run_async,
    start_pair,
    wait_until,
)


@pytest.mark.parametrize("allocation_delay", [None, 0, 0.02])
@run_async
async def test_concurrent_bodies_round_trip(allocation_delay):
    service = Service(allocation_delay)
    async with start_pair(service, **service.options) as (pool, endpoint, _):

        async def check_round_trip(length):
            body, into = DATA[length : 2 * length], memoryview(bytearray(length))
            await pool.call(endpoint, Transfer(), None, body=body, into=into)
            assert into.obj == body

        lengths = [0, 1, 16_384, 262_145, 750_000, BODY_WINDOW_BYTES, BODY_WINDOW_BYTES + 1, 6_000_000]
        await asyncio.gather(*(check_round_trip(length) for length in lengths * 2))
        assert service.held_count == service.abandoned_count == 0


@run_async
async def test_refused_bodies_leave_the_connection_usable():
    def refuse_body(peer_key, request, length):
        raise RefusedError(f"length={length}", "round_closed")

    async def refuse_body_later(*arguments):
        await asyncio.sleep(0.01)
        refuse_body(*arguments)

    cases = [(None, "invalid_input"), (refuse_body, "round_closed"), (refuse_body_later, "round_closed")]
    cases += [(lambda *_: memoryview(bytearray(1)), "unavailable"), (lambda *_: DATA, "unavailable")]
    for allocate_body, code in cases:
        async with start_pair(allocate_body=allocate_body) as (pool, endpoint, _):
            connection = await get_raw_connection(pool, endpoint)
            for _ in range(3):
                task = asyncio.create_task(pool.call(endpoint, Echo(), bytes, body=DATA))
                await asyncio.sleep(0)
                (body,) = connection.sender.bodies.values()
                await expect_error(task, code)
                assert body.offset <= BODY_WINDOW_BYTES
            assert not pool.is_down(endpoint)


@pytest.mark.parametrize(("length", "into_length"), [(100, 99), (99, 100), (0, 1), (5_000_000, None)])
@run_async
async def test_reply_body_of_another_length_is_rejected(length, into_length):
    service = Service()
    async with start_pair(service) as (pool, endpoint, _):
        into = None if into_length is None else memoryview(bytearray(into_length))
        await expect_error(pool.call(endpoint, Transfer(length), None, into=into), "unavailable", "expected")
        assert into is None or not any(into)
        await wait_until(lambda: service.held_count == 0)


@run_async
async def test_cancelled_download_never_writes_again():
    service = Service()
    async with start_pair(service) as (pool, endpoint, _), Relay(endpoint.address) as relay:
        relay.budgets["reply"] = 200_000
        into = memoryview(bytearray(len(DATA)))
        task = asyncio.create_task(pool.call(relay.endpoint, Transfer(len(DATA)), None, into=into))
        await wait_until(lambda: into[:16] == DATA[:16])
        task.cancel()
        into[:] = bytes(len(into))
        relay.budgets["reply"] = 1 << 60
        other = memoryview(bytearray(1_000_000))
        await pool.call(relay.endpoint, Transfer(len(other)), None, into=other)
        assert other.obj == DATA[: len(other)]
        assert into.obj == bytes(len(into))
        assert service.held_count == 0


@pytest.mark.parametrize("cause", ["cancel", "disconnect", "trickle"])
@run_async
async def test_incomplete_upload_is_abandoned(cause):
    service = Service()
    limits = Limits(body_timeout=0.2) if cause == "trickle" else Limits()
    async with (
        start_pair(service, limits=limits, **service.options) as (pool, endpoint, _),
        Relay(endpoint.address) as relay,
    ):
        relay.budgets["request"] = 100_000
        body = bytearray(DATA)
        task = asyncio.create_task(pool.call(relay.endpoint, Transfer(), None, body=body))
        await wait_until(lambda: service.held_count or service.abandoned_count)
        if cause == "cancel":
            task.cancel()
        elif cause == "disconnect":
            await pool.close()
            await expect_error(task, "unavailable")
        else:
            await expect_error(task, "timeout", "body bytes")
        # Resizing raises BufferError while any view of the buffer exists.
        body.clear()
        relay.budgets["request"] = 1 << 60
        await wait_until(lambda: service.abandoned_count == 1)
        assert service.held_count == 0


@run_async
async def test_buffer_allocated_after_cancellation_is_abandoned():
    abandoned, started = [], asyncio.Event()

    async def allocate_body(peer_key, request, length):
        started.set()
        with pytest.raises(asyncio.CancelledError):
            await asyncio.Event().wait()
        return memoryview(bytearray(length))

    options = {"allocate_body": allocate_body, "on_body_abandoned": lambda *row: abandoned.append(row)}
    async with start_pair(**options) as (pool, endpoint, _):
        task = asyncio.create_task(pool.call(endpoint, Echo(b"a"), bytes, body=b"abc"))
        await started.wait()
        task.cancel()
        await wait_until(lambda: abandoned)
        assert [(request, len(buffer)) for _, request, buffer in abandoned] == [(Echo(b"a"), 3)]


@run_async
async def test_on_sent_fires_on_disconnect_and_for_a_notification():
    service = Service()
    async with start_pair(service) as (pool, endpoint, server), Relay(endpoint.address) as relay:
        pool.notify(relay.endpoint, Transfer(5))
        await pool.call(relay.endpoint, Echo(), bytes)
        assert service.held_count == 0
        relay.budgets["reply"] = 0
        into = memoryview(bytearray(len(DATA)))
        task = asyncio.create_task(pool.call(relay.endpoint, Transfer(len(DATA)), None, into=into))
        await wait_until(lambda: service.held_count)
        await server.close()
        assert service.held_count == 0
        task.cancel()


@pytest.mark.parametrize("is_upload", [False, True])
@run_async
async def test_small_call_overtakes_a_large_body(is_upload):
    length = 60_000_000
    buffer = memoryview(bytearray(length))

    def handle_call(call):
        return Reply(None, bytes(call.request.length))

    async with start_pair(handle_call, allocate_body=allocate_bytearray) as (pool, endpoint, _):
        request, options = (
            (Transfer(), {"body": buffer}) if is_upload else (Transfer(length), {"into": buffer})
        )
        peer = pool.get_peer(endpoint)
        task = asyncio.create_task(pool.call(endpoint, request, None, **options))
        while not peer.sent_body_bytes + peer.received_body_bytes:
            await asyncio.sleep(0)
        await pool.call(endpoint, Transfer(), None)
        assert peer.sent_body_bytes + peer.received_body_bytes < length / 2
        await task


@run_async
async def test_failed_call_frees_its_buffer_without_garbage_collection():
    async with start_pair() as (pool, endpoint, _):
        into = memoryview(bytearray(1))
        reference = weakref.ref(into)
        gc.disable()
        try:
            with pytest.raises(UnavailableError):
                await pool.call(endpoint, Echo(), bytes, into=into)
            del into
            await asyncio.sleep(0)
            assert reference() is None
        finally:
            gc.enable()


@run_async
async def test_client_that_exceeds_the_window_is_disconnected():
    service, calls = Service(allocation_delay=999), []
    async with start_pair(calls.append, **service.options) as (pool, endpoint, _):
        connection = await get_raw_connection(pool, endpoint)
        connection.send_frame(frames.REQUEST, 1, encode(Transfer()), len(DATA))
        connection.send_frame(frames.DATA, 1, DATA[:BODY_WINDOW_BYTES])
        connection.send_frame(frames.NOTIFICATION, 0, encode(Echo()))
        await wait_until(lambda: calls)
        assert not connection.is_closed
        connection.send_frame(frames.DATA, 1, b"x", BODY_WINDOW_BYTES)
        await wait_until(lambda: connection.is_closed)


@pytest.mark.parametrize("seed", range(6))
@run_async
async def test_random_cancellations_corrupt_nothing(seed):
    generator = random.Random(seed)
    service = Service([None, 0, 0.001][seed % 3])
    outcomes = []
    async with start_pair(service, **service.options) as (pool, endpoint, server):
        connection = await get_raw_connection(pool, endpoint)

        async def run_worker():
            buffer = bytearray(3_000_000)
            for _ in range(30):
                start, length = generator.randrange(1000), int(generator.random() ** 3 * len(buffer)) + 1
                body, into = memoryview(DATA)[start : start + length], memoryview(buffer)[:length]
                task = asyncio.create_task(pool.call(endpoint, Transfer(), None, body=body, into=into))
                if generator.random() < 0.5:
                    for _ in range(generator.randrange(20)):
                        await asyncio.sleep(0)
                    if task.cancel():
                        outcomes.append("cancelled")
                        continue
                await task
                assert bytes(into) == bytes(body)
                outcomes.append("complete")

        await asyncio.gather(*(run_worker() for _ in range(6)))
        await wait_until(lambda: service.held_count == 0 and not server.tasks)
        assert set(outcomes) == {"cancelled", "complete"}
        assert not connection.is_closed
        assert connection.sender.window_bytes == BODY_WINDOW_BYTES


@pytest.mark.parametrize("length", [20_000, 2 * RECORD_BYTES, 100_000])
@run_async
async def test_receiver_wakes_twice_for_a_piece_that_arrives_in_many_packets(length, monkeypatch):
    class Packets(Relay):
        async def forward(self, reader, writer, direction):
            with closing(writer):
                while data := await reader.read(1000):
                    writer.write(data)
                    await asyncio.sleep(0.001)

    # No check of the peer reads the socket.
    limits, read_counts = Limits(ping_interval=600), Counter()
    async with (
        start_pair(Service(), limits, limits=limits) as (pool, peer, _),
        Packets(peer.address) as relay,
    ):
        await pool.call(relay.endpoint, Echo(), bytes)
        set_input = TlsSession.set_input
        monkeypatch.setattr(
            TlsSession, "set_input", lambda *row: read_counts.update(row[:1]) or set_input(*row)
        )
        await pool.call(relay.endpoint, Transfer(length), None, into=memoryview(bytearray(length)))
        assert max(read_counts.values()) == 2
