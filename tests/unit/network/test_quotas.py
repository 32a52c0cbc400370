"""One organization's keys share a server's limits, and take nothing from another organization."""

import asyncio
import tracemalloc
from contextlib import AsyncExitStack, asynccontextmanager

import pytest

from fedvault.formats.config import Identity
from fedvault.formats.encoding import decode_typed, encode
from fedvault.formats.signatures import SigningKey
from fedvault.formats.storage_requests import BlobName
from fedvault.network.limits import DECODED_SIZE_FACTOR, Limits
from fedvault.network.pool import ConnectionPool
from tests.unit.network.support import (
    CLIENT,
    CLIENT_KEY,
    Echo,
    Relay,
    expect_error,
    open_stream,
    run_async,
    start_pair,
    wait_until,
)

NODE_KEYS = [SigningKey(bytes([index]) * 32) for index in range(100, 164)]
IDENTITIES = {CLIENT_KEY.public_key: CLIENT} | {
    key.public_key: Identity("storage", f"east-storage-{index}", "east")
    for index, key in enumerate(NODE_KEYS)
}


async def handle_call(call):
    """Answer an empty value at once, and any other never."""
    if call.request.value:
        await asyncio.Event().wait()
    return b""


@asynccontextmanager
async def start_server(handler=handle_call, identities=IDENTITIES, **limits):
    """Yield (create_pool, endpoint, server)."""
    pair = start_pair(handler, limits=Limits(**limits), find_identity=identities.get)
    async with pair as (_, endpoint, server), AsyncExitStack() as stack:

        async def create_pool(key):
            pool = ConnectionPool(key, limits=Limits(min_reconnect_backoff=999, max_reconnect_backoff=999))
            stack.push_async_callback(pool.close)
            await pool.call(endpoint, Echo(), bytes)
            return pool

        yield create_pool, endpoint, server


@pytest.mark.parametrize(
    ("limit_name", "expected_count"), [("max_connections", 30), ("max_connections_per_organization", 32)]
)
@run_async
async def test_connections_of_many_keys_displace_no_other_organization(limit_name, expected_count):
    async with start_server(**{limit_name: 32}) as (create_pool, endpoint, server):
        earlier = await create_pool(CLIENT_KEY)
        for key in NODE_KEYS:
            await create_pool(key)
        later = await create_pool(CLIENT_KEY)
        assert not earlier.is_down(endpoint) and not later.is_down(endpoint)
        assert len(server.get_usage("east").connections) == expected_count


@run_async
async def test_each_of_300_organizations_keeps_its_share_of_a_full_server():
    keys = [SigningKey(index.to_bytes(32)) for index in range(299)]
    identities = {
        key.public_key: Identity("member", str(index), str(index)) for index, key in enumerate(keys)
    }
    async with start_server(identities=identities | IDENTITIES, max_connections=300) as started:
        create_pool, endpoint, server = started
        pools = {key.public_key: await create_pool(key) for key in (*NODE_KEYS, *keys, *NODE_KEYS)}
        assert not any(pools[public_key].is_down(endpoint) for public_key in identities)
        assert server.connection_count == 300


@run_async
async def test_key_with_the_most_connections_loses_its_oldest():
    async with start_server(max_connections_per_organization=3) as (create_pool, endpoint, _):
        pools = [await create_pool(NODE_KEYS[index]) for index in (0, 1, 1, 1)]
        await wait_until(lambda: any(pool.is_down(endpoint) for pool in pools))
        assert [pool.is_down(endpoint) for pool in pools] == [False, True, False, False]


@run_async
async def test_default_limits_admit_every_process_of_the_largest_member():
    """64 nodes with two pools each, an aggregator with 12 workers, and an audit with 32."""
    async with start_server() as (create_pool, _, server):
        keys = 2 * NODE_KEYS + 13 * NODE_KEYS[:1] + 33 * NODE_KEYS[1:2]
        for key in keys:
            await create_pool(key)
        assert server.connection_count == len(keys)


@run_async
async def test_calls_are_bounded_per_organization():
    async with start_server(max_calls_per_organization=4) as (create_pool, endpoint, server):
        pools = [await create_pool(key) for key in NODE_KEYS[:5]]
        for pool in pools[:4]:
            pool.notify(endpoint, Echo(b"wait"))
        await wait_until(lambda: len(server.tasks) == 4)
        await expect_error(pools[4].call(endpoint, Echo(), bytes), "no_capacity", "east already has 4 calls")
        await create_pool(CLIENT_KEY)
        await pools[0].close()
        await wait_until(lambda: len(server.tasks) == 3)
        assert await pools[4].call(endpoint, Echo(), bytes) == b""


@run_async
async def test_requests_in_progress_count_as_buffered_and_the_largest_connection_is_closed():
    limit = 100_000 * DECODED_SIZE_FACTOR
    async with start_server(max_buffered_bytes_per_organization=limit) as (create_pool, endpoint, server):
        pools = [await create_pool(key) for key in (CLIENT_KEY, *NODE_KEYS[:3])]
        for pool, length in zip(pools, (90_000, 20_000, 60_000, 30_000), strict=True):
            pool.notify(endpoint, Echo(bytes(length)))
        await wait_until(lambda: any(pool.is_down(endpoint) for pool in pools))
        assert [pool.is_down(endpoint) for pool in pools] == [False, False, True, False]
    usage = server.get_usage("east")
    assert (len(usage.connections), usage.call_count, usage.buffered_bytes) == (0, 0, 0)


@run_async
async def test_reconnecting_does_not_free_the_calls_that_are_still_ending():
    is_released = asyncio.Event()

    async def end_slowly(call):
        try:
            return await handle_call(call)
        except asyncio.CancelledError:
            await is_released.wait()

    async with start_server(end_slowly, max_calls_per_organization=1) as (create_pool, endpoint, server):
        pool = await create_pool(NODE_KEYS[0])
        pool.notify(endpoint, Echo(b"wait"))
        await pool.close()
        await wait_until(lambda: server.connection_count == 0)
        try:
            await expect_error(create_pool(NODE_KEYS[1]), "no_capacity")
        finally:
            is_released.set()


@run_async
async def test_idle_sockets_from_many_addresses_displace_no_handshake_from_a_known_address():
    limits = Limits(connect_timeout=600, handshake_timeout=600, max_handshakes=3)
    async with (
        start_pair(limits=limits, client_limits=limits) as (pool, endpoint, server),
        Relay(endpoint.address) as relay,
    ):
        assert await pool.call(endpoint, Echo(b"a"), bytes) == b"a"
        relay.budgets["reply"] = 0
        call = asyncio.create_task(pool.call(relay.endpoint, Echo(b"b"), bytes))
        await wait_until(lambda: server.connection_count == 2)
        hosts = [f"127.0.0.{index}" for index in range(2, 12)]
        streams = [await open_stream(endpoint.address, local_addr=(host, 0)) for host in hosts]
        assert await streams[6][0].read() == b""
        relay.budgets["reply"] = 1 << 60
        assert await call == b"b"


@run_async
async def test_idle_sockets_from_one_address_displace_no_handshake_from_another():
    async with (
        start_pair(limits=Limits(max_handshakes=3)) as (pool, endpoint, server),
        Relay(endpoint.address) as relay,
    ):
        relay.budgets["reply"] = 0
        call = asyncio.create_task(pool.call(relay.endpoint, Echo(b"a"), bytes))
        await wait_until(lambda: server.connection_count == 1)
        streams = [await open_stream(endpoint.address, local_addr=("127.0.0.2", 0)) for _ in range(10)]
        assert await streams[6][0].read() == b""
        relay.budgets["reply"] = 1 << 60
        assert await call == b"a"


@pytest.mark.parametrize(
    ("item", "item_type"),
    [
        ("ab", str),
        ("\u0100", str),
        (300, int),
        (BlobName(1, "\u0100"), BlobName),
        ((BlobName(1, "\u0100"), 1), tuple[BlobName, int]),
    ],
)
def test_decoded_size_factor_covers_arrays_of_small_items(item, item_type):
    payload = encode([item] * 20_000)
    tracemalloc.start()
    try:
        decoded = decode_typed(payload, tuple[item_type, ...])
        byte_count, _ = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert len(decoded) < byte_count <= DECODED_SIZE_FACTOR * len(payload)
