"""A call's timeout while a long message of the server is incomplete."""

import asyncio

from tests.unit.network.support import (
    CLIENT_KEY,
    Echo,
    Relay,
    expect_error,
    run_async,
    start_pair,
    wait_until,
)

LONG_VALUE = bytes(2**20)


@run_async
async def test_timeout_starts_again_only_at_the_minimum_message_rate():
    async with start_pair() as (pool, endpoint, _), Relay(endpoint.address) as relay:
        await pool.connect(relay.endpoint)
        assert not pool.is_receiving_message(relay.endpoint)
        relay.budgets["reply"] = 100_000
        first = asyncio.create_task(pool.call(relay.endpoint, Echo(LONG_VALUE), bytes))
        await wait_until(lambda: pool.is_receiving_message(relay.endpoint))
        second = asyncio.create_task(
            pool.call(relay.endpoint, Echo(b"second"), bytes, timeout=0.05, min_message_rate=0)
        )
        await asyncio.sleep(0)
        await expect_error(pool.call(relay.endpoint, Echo(), bytes, timeout=0.1), "timeout")
        await expect_error(
            pool.call(relay.endpoint, Echo(), bytes, timeout=0.1, min_message_rate=1), "timeout"
        )
        assert not second.done()
        second.cancel()
        relay.budgets["reply"] = 1 << 60
        assert await first == LONG_VALUE
        await asyncio.wait([second])


@run_async
async def test_server_knows_whose_message_is_incomplete():
    async with start_pair() as (pool, endpoint, server), Relay(endpoint.address) as relay:
        await pool.connect(relay.endpoint)
        relay.budgets["request"] = 100_000
        call = asyncio.create_task(pool.call(relay.endpoint, Echo(LONG_VALUE), bytes))
        await wait_until(lambda: server.is_receiving_message(CLIENT_KEY.public_key))
        assert not server.is_receiving_message(bytes(32))
        relay.budgets["request"] = 1 << 60
        assert await call == LONG_VALUE
        assert not server.is_receiving_message(CLIENT_KEY.public_key)
