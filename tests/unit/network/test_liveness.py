"""The end-to-end ping, through a relay whose own sockets stay open."""

import asyncio
import time
from contextlib import asynccontextmanager
from dataclasses import replace
from unittest import mock

import pytest

from fedvault.network.limits import Limits
from fedvault.network.liveness import Liveness
from fedvault.network.server import Reply
from fedvault.runtime.tasks import start_tasks
from tests.unit.network.support import (
    Echo,
    Relay,
    Transfer,
    allocate_bytearray,
    expect_error,
    handle_echo,
    run_async,
    start_pair,
    wait_until,
)

INTERVAL = 0.05
LIMITS = Limits(ping_interval=INTERVAL, idle_ping_interval=600, dead_peer_timeout=10 * INTERVAL)
NO_TIMEOUT_LIMITS = replace(LIMITS, dead_peer_timeout=600)


class Tunnels(Relay):
    """A relay that buffers without limit, and forwards `step_bytes` in each fifth of INTERVAL."""

    step_bytes = 1 << 20
    generation = 0

    def lose_state(self):
        """Discard all further bytes of the existing connections."""
        self.generation += 1

    async def forward(self, reader, writer, direction):
        generation, buffer = self.generation, bytearray()

        async def fill_buffer():
            while data := await reader.read(1 << 20):
                buffer.extend(data)

        async with start_tasks(fill_buffer()):
            try:
                while generation == self.generation:
                    writer.write(bytes(buffer[: self.step_bytes]))
                    del buffer[: self.step_bytes]
                    await asyncio.sleep(INTERVAL / 5)
                await asyncio.Future()
            finally:
                writer.close()


@asynccontextmanager
async def connect_through(relay_type, limits, handler=handle_echo):
    pair = start_pair(handler, limits, limits=limits, allocate_body=allocate_bytearray)
    async with pair as (pool, _, server), relay_type(server.address) as relay:
        await pool.connect(relay.endpoint)
        yield pool, relay, server, pool.get_peer(relay.endpoint).connection


async def wait_for_checks(check_count):
    for _ in range(check_count):
        await asyncio.sleep(INTERVAL)


@pytest.mark.parametrize("traffic", ["call", "notification", "none"])
@run_async
async def test_stale_tunnel_is_replaced(traffic):
    limits = replace(NO_TIMEOUT_LIMITS, idle_ping_interval=4 * INTERVAL if traffic == "none" else 600)
    async with connect_through(Tunnels, limits) as (pool, relay, _, connection):
        await pool.call(relay.endpoint, Echo(), bytes)
        await wait_for_checks(2)
        relay.lose_state()
        if traffic == "call":
            await expect_error(pool.call(relay.endpoint, Echo(), bytes), "unavailable", "of silence")
        elif traffic == "notification":
            pool.notify(relay.endpoint, Echo())
        await wait_until(lambda: connection.is_closed)
        assert await pool.call(relay.endpoint, Echo(b"a"), bytes) == b"a"


@run_async
async def test_server_closes_an_idle_connection_only_once_its_pings_end():
    limits = replace(LIMITS, idle_ping_interval=3 * INTERVAL)
    async with connect_through(Relay, limits) as (pool, relay, server, connection):
        await wait_for_checks(20)
        assert not connection.is_closed
        relay.budgets["request"] = 0
        pool.notify(relay.endpoint, Echo())
        await pool.close()
        await wait_until(lambda: server.connection_count == 0)


@run_async
async def test_server_releases_the_reply_to_a_silent_client():
    length, is_released = 64 << 20, asyncio.Event()

    def send_body(call):
        relay.budgets.update(request=0, reply=0)
        return Reply(None, bytes(length), is_released.set)

    pair = start_pair(send_body, Limits(ping_interval=600), limits=LIMITS)
    async with pair as (pool, _, server), Relay(server.address) as relay:
        call = pool.call(relay.endpoint, Transfer(), None, into=memoryview(bytearray(length)))
        async with start_tasks(call):
            await is_released.wait()


@pytest.mark.parametrize(
    ("message_bytes", "upload_bytes", "download_bytes"), [(100_000, 0, 0), (0, 100_000, 0), (0, 0, 100_000)]
)
@run_async
async def test_transfer_on_a_slow_link_outlasts_the_timeout(message_bytes, upload_bytes, download_bytes):
    """The transfer takes 20 intervals, and is smaller than the socket's low watermark."""
    tunnel = connect_through(Tunnels, LIMITS, lambda call: Reply(len(call.body), bytes(download_bytes)))
    async with tunnel as (pool, relay, _, _):
        relay.step_bytes = 1000
        buffers = {"body": bytes(upload_bytes), "into": memoryview(bytearray(download_bytes))}
        assert await pool.call(relay.endpoint, Echo(bytes(message_bytes)), int, **buffers) == upload_bytes


@run_async
async def test_long_call_survives_pauses_of_the_own_process():
    async def answer_after_pauses(call):
        for _ in range(3):
            time.sleep(1.2 * LIMITS.dead_peer_timeout)
            await wait_for_checks(5)
        return b"a"

    async with connect_through(Relay, LIMITS, answer_after_pauses) as (pool, relay, _, _):
        assert await pool.call(relay.endpoint, Echo(), bytes) == b"a"


@run_async
async def test_paused_server_counts_as_down_and_keeps_its_calls():
    async with connect_through(Relay, NO_TIMEOUT_LIMITS) as (pool, relay, server, _):
        relay.budgets["request"] = 0
        async with start_tasks(pool.call(relay.endpoint, Echo(b"a"), bytes)) as (call,):
            await wait_until(lambda: pool.is_down(relay.endpoint))
            await wait_for_checks(10)
            relay.budgets["request"] = 1 << 60
            assert await call == b"a"
        assert not pool.is_down(relay.endpoint)
        await wait_until(lambda: server.connection_count == 1)


@run_async
async def test_silent_connection_ends_once_no_new_one_can_be_opened():
    async with connect_through(Tunnels, NO_TIMEOUT_LIMITS) as (pool, relay, _, _):
        relay.lose_state()
        relay.listener.close()
        await expect_error(pool.call(relay.endpoint, Echo(), bytes), "unavailable", "of silence")


@run_async
async def test_idle_connection_carries_nothing_before_the_idle_interval():
    async with connect_through(Relay, LIMITS) as (pool, relay, _, connection):
        await pool.call(relay.endpoint, Echo(), bytes)
        await wait_for_checks(4)
        budgets = dict(relay.budgets)
        await wait_for_checks(15)
        assert (relay.budgets, connection.is_closed) == (budgets, False)


@run_async
async def test_unused_session_is_closed_and_its_peer_is_not_down():
    limits = replace(NO_TIMEOUT_LIMITS, idle_ping_interval=INTERVAL, idle_timeout=3 * INTERVAL)

    async def answer_late(call):
        await wait_for_checks(8)
        return b"a"

    async with start_pair(answer_late, limits, limits=limits) as (pool, endpoint, server):
        assert await pool.call(endpoint, Echo(), bytes) == b"a"
        await wait_until(lambda: server.connection_count == 0)
        assert not pool.is_down(endpoint) and pool.get_peer(endpoint).connection is None
        pool.notify(endpoint, Echo())
        await wait_until(lambda: server.tasks)


class CheckedLiveness(Liveness):
    def __init__(self, limits=LIMITS):
        super().__init__(limits)
        self.check_count = 0
        self.start(self.count_check)

    def count_check(self):
        self.check_count += 1


@run_async
async def test_checks_that_are_due_together_share_a_timer(monkeypatch):
    loop = mock.Mock(wraps=asyncio.get_running_loop())
    loop.time.return_value = now = asyncio.get_running_loop().time()
    with monkeypatch.context() as patch:
        patch.setattr(asyncio, "get_running_loop", lambda: loop)
        stopped, idle, *others = [CheckedLiveness() for _ in range(10)]
        stopped.stop()
        idle.schedule_check(is_idle=True)
    await wait_until(lambda: all(item.check_count for item in others))
    assert [item.check_count for item in (stopped, idle, *others)] == [0, 0] + [1] * 8
    assert loop.call_at.call_count == 2
    assert loop.call_at.call_args.args[0] <= now + LIMITS.idle_ping_interval


@run_async
async def test_check_is_skipped_if_an_earlier_check_of_its_timer_stops_it():
    first, second, third = Liveness(LIMITS), Liveness(LIMITS), Liveness(LIMITS)
    calls = []
    first.start(second.stop)
    second.start(lambda: calls.append("second"))
    third.start(lambda: calls.append("third"))
    await wait_until(lambda: calls)
    assert calls == ["third"]
