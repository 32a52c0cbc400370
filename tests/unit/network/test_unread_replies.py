"""A reply's body keeps its whole buffer in memory, so the client must take it in time."""

import asyncio

from fedvault.network.limits import Limits
from fedvault.network.server import Reply
from tests.unit.network.support import Relay, Transfer, run_async, start_pair

LIMITS = Limits(reply_timeout=0.05, dead_peer_timeout=600)


@run_async
async def test_server_releases_a_body_that_the_client_does_not_read():
    length, is_released = 64 << 20, asyncio.Event()
    pair = start_pair(lambda call: Reply(None, bytes(length), is_released.set), limits=LIMITS)
    async with pair as (pool, _, server), Relay(server.address) as relay:
        await pool.connect(relay.endpoint)
        relay.budgets["reply"] = 0
        call = asyncio.ensure_future(
            pool.call(relay.endpoint, Transfer(), None, into=memoryview(bytearray(length)))
        )
        await asyncio.wait_for(is_released.wait(), 20)
        assert server.connection_count == 0
        call.cancel()


@run_async
async def test_connection_outlasts_the_timeout_of_its_sent_replies():
    async with start_pair(lambda call: Reply(None, b"a"), limits=LIMITS) as (pool, endpoint, server):
        for _ in range(2):
            await pool.call(endpoint, Transfer(), None, into=memoryview(bytearray(1)))
            await asyncio.sleep(3 * LIMITS.reply_timeout)
            assert server.connection_count == 1
