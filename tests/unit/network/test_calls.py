import asyncio
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest

from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.encoding import encode
from fedvault.network.limits import MAX_MESSAGE_BYTES, Limits
from fedvault.network.pool import ConnectionPool
from fedvault.network.server import Reply
from fedvault.network.sockets import parse_address
from fedvault.runtime.loop import DURABILITY_EXIT_STATUS
from tests.unit.network.support import (
    CLIENT_KEY,
    OTHER_KEY,
    Echo,
    Relay,
    allocate_bytearray,
    create_endpoint,
    create_server,
    expect_error,
    run_async,
    start_pair,
    wait_until,
)


class LongPoll:
    """A handler that never returns for the value b"wait"."""

    def __init__(self):
        self.started_count = self.ended_count = 0

    async def __call__(self, call):
        if call.request.value == b"wait":
            self.started_count += 1
            try:
                await asyncio.Event().wait()
            finally:
                self.ended_count += 1
        return call.request.value


@pytest.mark.parametrize("length", [0, 1, 16_350, 16_384, 262_144, 1_000_001, MAX_MESSAGE_BYTES - 7])
@run_async
async def test_message_round_trip(length):
    value = (bytes(range(251)) * (length // 251 + 1))[:length]
    async with start_pair(lambda call: (call.peer_key, call.request.value[-length // 2 :])) as (
        pool,
        peer,
        _,
    ):
        reply = await pool.call(peer, Echo(value), tuple[bytes, bytes])
        assert reply == (CLIENT_KEY.public_key, value[-length // 2 :])


@run_async
async def test_oversized_messages_fail_without_closing_the_connection():
    async with start_pair(lambda call: call.request.value * MAX_MESSAGE_BYTES) as (pool, endpoint, _):
        await expect_error(pool.call(endpoint, Echo(bytes(MAX_MESSAGE_BYTES)), bytes), "invalid_input")
        await expect_error(pool.call(endpoint, Echo(b"x"), bytes), "invalid_input")
        assert not pool.is_down(endpoint)


@run_async
async def test_concurrent_calls_beyond_the_limit_share_one_connection():
    async def handle_call(call):
        await asyncio.sleep(call.request.value[-1] % 3 / 1000)
        return call.request.value

    values = [str(index).encode() for index in range(3000)]
    async with start_pair(handle_call) as (pool, endpoint, server):
        assert await asyncio.gather(*(pool.call(endpoint, Echo(value), bytes) for value in values)) == values
        assert server.connection_count == 1


@pytest.mark.parametrize("is_async", [False, True])
@pytest.mark.parametrize(
    ("error", "code", "match"),
    [
        (RefusedError("round 3 is closed", "round_closed"), "round_closed", "^round 3 is closed$"),
        (InvalidInputError("name=\udcff"), "invalid_input", "name="),
        (ExceptionGroup("group", [RefusedError("absent", "not_found")]), "not_found", "absent"),
        (KeyError("secret"), "unavailable", "^internal error[^']*'s log$"),
    ],
)
@run_async
async def test_handler_error_reaches_the_caller(error, code, match, is_async, caplog):
    def raise_error(call):
        raise error

    async def raise_error_later(call):
        raise error

    async with start_pair(raise_error_later if is_async else raise_error) as (pool, endpoint, _):
        await expect_error(pool.call(endpoint, Echo(), bytes), code, match)
        assert not pool.is_down(endpoint)
    assert ("secret" in caplog.text) == (code == "unavailable")


@run_async
async def test_malformed_request_and_reply():
    async with start_pair() as (pool, endpoint, _):
        await expect_error(pool.call(endpoint, [99], bytes), "invalid_input")
        await expect_error(pool.call(endpoint, Echo(), int), "unavailable", "malformed")
        assert await pool.call(endpoint, Echo(b"a"), bytes) == b"a"


@pytest.mark.parametrize("definition", ["def", "async def"])
def test_durability_error_stops_the_process(definition):
    script = f"""
from fedvault.errors import DurabilityError
from tests.unit.network.support import *
{definition} handle_call(call):
    raise DurabilityError("fsync failed")
async def main():
    async with start_pair(handle_call) as (pool, endpoint, _):
        try:
            await pool.call(endpoint, Echo(), bytes)
        finally:
            print("still running")
run_event_loop(main())
"""
    root = Path(__file__).parents[3]
    result = subprocess.run([sys.executable, "-c", script], cwd=root, capture_output=True, text=True)
    assert (result.returncode, result.stdout) == (DURABILITY_EXIT_STATUS, "")
    assert "fsync failed" in result.stderr


@pytest.mark.parametrize("cause", ["cancel", "timeout", "pool_close", "server_close"])
@run_async
async def test_long_poll_is_cancelled(cause):
    handler = LongPoll()
    async with start_pair(handler) as (pool, endpoint, server):
        await pool.connect(endpoint)
        timeout = 0.05 if cause == "timeout" else None
        task = asyncio.create_task(pool.call(endpoint, Echo(b"wait"), bytes, timeout=timeout))
        await wait_until(lambda: handler.started_count)
        if cause == "cancel":
            task.cancel()
        elif cause == "timeout":
            await expect_error(task, "timeout")
        else:
            await (pool if cause == "pool_close" else server).close()
            await expect_error(task, "unavailable")
        await wait_until(lambda: handler.ended_count == 1)
        if cause in ("cancel", "timeout"):
            assert await pool.call(endpoint, Echo(b"a"), bytes) == b"a"


@run_async
async def test_handler_cancelled_in_the_same_record_still_runs_its_cleanup():
    handler = LongPoll()
    async with start_pair(handler) as (pool, endpoint, _):
        task = asyncio.create_task(pool.call(endpoint, Echo(b"wait"), bytes))
        await asyncio.sleep(0)
        task.cancel()
        await wait_until(lambda: handler.ended_count == 1)


@run_async
async def test_call_limits():
    handler = LongPoll()
    limits = Limits(max_client_calls=3, max_server_calls=2)
    async with start_pair(handler, limits, limits=limits) as (pool, endpoint, _):
        tasks = [asyncio.create_task(pool.call(endpoint, Echo(b"wait"), bytes)) for _ in range(2)]
        await wait_until(lambda: handler.started_count == 2)
        await expect_error(pool.call(endpoint, Echo(), bytes), "no_capacity")
        tasks.pop().cancel()
        await wait_until(lambda: handler.ended_count == 1)
        assert await pool.call(endpoint, Echo(b"a"), bytes) == b"a"
        tasks.pop().cancel()
    async with start_pair(LongPoll(), Limits(max_client_calls=1)) as (pool, endpoint, _):
        task = asyncio.create_task(pool.call(endpoint, Echo(b"wait"), bytes))
        await asyncio.sleep(0)
        await expect_error(pool.call(endpoint, Echo(), bytes, timeout=0.05), "timeout")
        task.cancel()


@run_async
async def test_notifications_keep_their_order():
    received = []
    values = [bytes([index]) * (400_000 if index % 50 == 0 else 10) for index in range(200)]
    async with start_pair(lambda call: received.append(call.request.value)) as (pool, endpoint, _):
        for index, value in enumerate(values):
            pool.notify(endpoint, encode(Echo(value)) if index % 2 else Echo(value))
        await pool.call(endpoint, Echo(), None)
    assert received == [*values, b""]


@run_async
async def test_notification_queue_is_bounded():
    received = []
    limits = Limits(max_queued_notification_bytes=9_500)
    async with start_pair(received.append, limits) as (pool, endpoint, _):
        for _ in range(100):
            pool.notify(endpoint, Echo(bytes(1000)))
        await pool.call(endpoint, Echo(), None)
    assert len(received) == 10 + 1


@pytest.mark.parametrize("trigger", ["call", "notify", "is_down"])
@run_async
async def test_pool_reconnects_after_a_server_restart(trigger):
    received = []
    # A call must ignore the backoff.
    limits = Limits(min_reconnect_backoff=999, max_reconnect_backoff=999) if trigger == "call" else Limits()
    async with start_pair(client_limits=limits) as (pool, endpoint, server):
        await pool.connect(endpoint)
        assert not pool.is_down(endpoint)
        await server.close()
        await wait_until(lambda: pool.is_down(endpoint))
        await expect_error(pool.call(endpoint, Echo(), None), "unavailable", "cannot connect")
        await expect_error(pool.connect(endpoint), "unavailable", endpoint.address)
        restarted = create_server(received.append)
        await restarted.start(endpoint.address)
        if trigger == "call":
            await pool.call(endpoint, Echo(), None)
        elif trigger == "notify":
            await wait_until(lambda: pool.notify(endpoint, Echo()) or received)
        await wait_until(lambda: not pool.is_down(endpoint))
        await restarted.close()


@run_async
async def test_connection_that_accepts_no_data_is_closed():
    limits = Limits(ping_interval=0.1, dead_peer_timeout=0.5)
    async with start_pair(client_limits=limits) as (pool, endpoint, _), Relay(endpoint.address) as relay:
        await pool.connect(relay.endpoint)
        relay.budgets["request"] = 0
        await expect_error(pool.call(relay.endpoint, Echo(bytes(16_000_000)), bytes), "unavailable", "timed")
        assert pool.is_down(relay.endpoint)


@run_async
async def test_stalled_client_does_not_mistake_its_own_delay_for_a_connect_timeout():
    async with start_pair(client_limits=Limits(connect_timeout=0.02)) as (pool, endpoint, _):
        task = asyncio.create_task(pool.connect(endpoint))
        while not task.done():
            time.sleep(0.03)
            await asyncio.sleep(0)
        await task
        assert not pool.is_down(endpoint)


@run_async
async def test_connection_is_replaced_at_the_usage_limit_of_its_keys():
    async with start_pair(limits=Limits(max_connection_bytes=100_000)) as (pool, endpoint, _):
        request = Echo(bytes(60_000))
        assert await pool.call(endpoint, request, bytes) == request.value
        await expect_error(pool.call(endpoint, request, bytes), "unavailable")
        assert await pool.call(endpoint, request, bytes) == request.value


@run_async
async def test_connect_timeout():
    pool = ConnectionPool(CLIENT_KEY, limits=Limits(connect_timeout=0.05))
    # The kernel ignores a SYN while the listener's backlog is full.
    with socket.create_server(("127.0.0.1", 0), backlog=0) as listener:
        host, port = listener.getsockname()
        with socket.create_connection((host, port)):
            await expect_error(pool.connect(create_endpoint(f"{host}:{port}")), "unavailable", "no answer")


@run_async
async def test_addresses():
    assert parse_address("[::1]:7000") == ("::1", 7000)
    async with start_pair() as (pool, endpoint, _):
        by_name = create_endpoint(endpoint.address.replace("127.0.0.1", "localhost"))
        assert await pool.call(by_name, Echo(b"a"), bytes) == b"a"
        await expect_error(create_server().start(endpoint.address), "unavailable", "cannot listen")
        for address in ("127.0.0.1", ":1", "127.0.0.1:65536", "127.0.0.1:-1"):
            await expect_error(pool.connect(create_endpoint(address)), "unavailable", "host:port")


def raise_bug(*arguments):
    raise AttributeError("planted bug")


@run_async
async def test_bug_while_connecting_fails_the_call_and_is_logged(caplog, monkeypatch):
    async with start_pair() as (pool, endpoint, _):
        monkeypatch.setattr(socket.socket, "setsockopt", raise_bug)
        await expect_error(pool.call(endpoint, Echo(), bytes, timeout=20), "unavailable", "planted bug")
    assert "planted bug" in caplog.text


@run_async
async def test_bug_while_loading_other_keys_fails_the_call_and_is_logged(caplog):
    async with start_pair() as (_, endpoint, _):
        call = ConnectionPool(OTHER_KEY, load_keys=raise_bug).call(endpoint, Echo(), bytes, timeout=20)
        await expect_error(call, "unauthorized")
    assert "planted bug" in caplog.text


@run_async
async def test_bug_before_a_deferred_reply_fails_the_call_and_is_logged(caplog):
    async def handle_call(call):
        server.find_identity = raise_bug

    async with start_pair(handle_call) as (pool, endpoint, server):
        await expect_error(pool.call(endpoint, Echo(), None, timeout=20), "unavailable")
    assert "planted bug" in caplog.text


@run_async
async def test_echo_needs_no_handler_and_opens_no_connection():
    async with start_pair(lambda call: 1 / 0) as (pool, endpoint, server):
        await expect_error(pool.measure_echo(endpoint), "unavailable", "no established connection")
        assert (server.connection_count, list(pool.iterate_quiet_peers())) == (0, [])
        await pool.connect(endpoint)
        (peer,) = pool.iterate_quiet_peers()
        send_time, peer_time, receive_time = await pool.measure_echo(peer)
        assert send_time <= peer_time <= receive_time


@run_async
async def test_peer_counts_body_bytes_and_is_not_quiet_during_a_body():
    async def handle(call):
        assert not list(pool.iterate_quiet_peers())
        return Reply(None, bytes(700_000))

    async with start_pair(handle, allocate_body=allocate_bytearray) as (pool, endpoint, _):
        await pool.call(endpoint, Echo(), None, body=bytes(3_000_000), into=memoryview(bytearray(700_000)))
        (peer,) = pool.iterate_quiet_peers()
        assert (peer.sent_body_bytes, peer.received_body_bytes) == (3_000_000, 700_000)
