"""Calls whose connections are lost in the middle of a body."""

import asyncio
from contextlib import asynccontextmanager

import pytest

from fedvault.errors import InvalidInputError
from fedvault.formats.config import Identity
from fedvault.network.interrupted_bodies import InterruptedBodies
from fedvault.network.limits import DEFAULT_LIMITS, Limits
from fedvault.network.pool import ConnectionPool
from fedvault.network.server import Reply
from tests.support.resetting_relay import ResettingRelay
from tests.support.virtual_time import run_in_virtual_time
from tests.unit.network.body_service import DATA, Service
from tests.unit.network.support import (
    CLIENT,
    CLIENT_KEY,
    OTHER_KEY,
    STRIPED_LIMITS,
    Echo,
    Transfer,
    create_endpoint,
    expect_error,
    run_async,
    start_pair,
    wait_until,
)

BODY_BYTES = 24_000_000
BODIES = [DATA[index : index + BODY_BYTES] for index in range(2)]


@asynccontextmanager
async def start_relayed_pair(handler, reset_bytes, **options):
    async with start_pair(handler, **options) as (pool, _, server), ResettingRelay(reset_bytes, 6e7) as relay:
        yield pool, create_endpoint(await relay.listen(server.address)), server, relay


def record_bodies(bodies):
    return lambda call: bodies.append(bytes(call.body))


@pytest.mark.parametrize("limits", [DEFAULT_LIMITS, STRIPED_LIMITS], ids=["plain", "striped"])
@pytest.mark.parametrize("is_upload", [True, False])
@run_async
async def test_bodies_continue_after_each_reset(is_upload, limits):
    """The second body waits behind the first through several resets."""
    received = []

    def handle_call(call):
        return received.append(bytes(call.body)) if call.body else Reply(None, BODIES[call.request.length])

    options = {"limits": limits, "client_limits": limits, **Service().options}
    async with start_relayed_pair(handle_call, BODY_BYTES // 2, **options) as (pool, endpoint, _, relay):
        buffers = [memoryview(bytearray(BODY_BYTES)) for _ in BODIES]
        arguments = [{"body": item} for item in BODIES] if is_upload else [{"into": item} for item in buffers]
        await asyncio.gather(
            *(pool.call(endpoint, Transfer(index), None, **item) for index, item in enumerate(arguments))
        )
    assert set(received if is_upload else map(bytes, buffers)) == set(BODIES)
    assert relay.reset_count >= 4
    assert relay.byte_counts.total() < 1.1 * 2 * BODY_BYTES


@pytest.mark.parametrize("limits", [DEFAULT_LIMITS, STRIPED_LIMITS], ids=["plain", "striped"])
@pytest.mark.parametrize("keeps_body", [True, False])
@run_async
async def test_reset_before_the_reply_repeats_only_a_body_that_the_handler_lacks(keeps_body, limits):
    lengths = []

    def handle_call(call):
        lengths.append(len(call.body))
        if len(lengths) == 1:
            relay.reset_connections()
        elif not (call.body or keeps_body):
            raise InvalidInputError("the request has no body")

    options = {"limits": limits, "client_limits": limits, **Service().options}
    async with start_relayed_pair(handle_call, 2**60, **options) as (pool, endpoint, _, relay):
        await pool.call(endpoint, Echo(), None, body=BODIES[0], may_omit_body=True)
    assert lengths == ([BODY_BYTES, 0] if keeps_body else [BODY_BYTES, 0, BODY_BYTES])


@pytest.mark.parametrize("key", [CLIENT_KEY, OTHER_KEY], ids=["same key", "another key"])
@run_async
async def test_new_process_continues_only_the_body_of_its_own_key(key):
    received, service = [], Service()
    identities = {CLIENT_KEY.public_key: CLIENT, OTHER_KEY.public_key: Identity("storage", "north", "n-0")}
    options = {"find_identity": identities.get, **service.options}
    async with start_relayed_pair(record_bodies(received), 23_000_000, **options) as (
        pool,
        endpoint,
        _,
        relay,
    ):
        reset_connections = relay.reset_connections
        relay.reset_connections = lambda: (reset_connections(), asyncio.ensure_future(pool.close()))
        await expect_error(pool.call(endpoint, Echo(), None, body=BODIES[0]), "unavailable")
        await wait_until(lambda: service.abandoned_count)
        relay.reset_connections, relay.reset_bytes = reset_connections, 2**60
        relay.byte_counts.clear()
        other_pool, body = ConnectionPool(key), BODIES[key is OTHER_KEY]
        await other_pool.call(endpoint, Echo(), None, body=body)
        await other_pool.close()
    assert received == [body]
    assert (relay.byte_counts["request"] < BODY_BYTES) == (key is CLIENT_KEY)


@pytest.mark.parametrize(("options", "expected_count"), [({}, 1), ({"is_idempotent": True}, 2)])
@run_async
async def test_call_is_not_repeated_while_no_body_advances(options, expected_count):
    calls = []

    def reset_connections(call):
        calls.append(call)
        relay.reset_connections()

    async with start_relayed_pair(reset_connections, 2**60) as (pool, endpoint, _, relay):
        await expect_error(pool.call(endpoint, Echo(), None, **options), "unavailable")
    assert len(calls) == expected_count


@run_async
async def test_server_that_keeps_no_bytes_costs_a_bounded_time():
    options = {"limits": Limits(max_interrupted_bytes=0), **Service().options}
    async with start_relayed_pair(record_bodies([]), 2**20, **options) as (pool, endpoint, *_):
        call = pool.call(endpoint, Echo(), None, body=BODIES[0], timeout=0.5, min_byte_rate=1)
        await expect_error(call, "timeout")


def test_parts_expire_and_the_largest_organization_loses_its_own():
    async def run():
        bodies, parts = InterruptedBodies(Limits(max_interrupted_bytes=4 << 20)), [(0, DATA[: 1 << 20])]
        bodies.put_parts("north", b"north", parts)
        for index in range(10):
            bodies.put_parts("liar", bytes([index]), parts)
        assert bodies.byte_counts == {"north": 1 << 20, "liar": 3 << 20}
        await asyncio.sleep(DEFAULT_LIMITS.interrupted_body_timeout + 1)
        assert not bodies.byte_counts
        assert bodies.take_parts(b"north") == []

    run_in_virtual_time(run())
