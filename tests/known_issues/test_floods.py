"""Known issues of what one member or an outsider can make a server spend."""

import asyncio
import tracemalloc
from contextlib import suppress
from dataclasses import replace

from fedvault.errors import UnavailableError
from fedvault.formats.encoding import Struct
from fedvault.network.limits import Limits
from fedvault.network.pool import ConnectionPool
from fedvault.network.server import Server
from tests.known_issues.support import KnownIssueError, known_issue
from tests.unit.network.support import (
    CLIENT,
    CLIENT_KEY,
    SERVER_KEY,
    Echo,
    Relay,
    create_endpoint,
    open_stream,
    run_async,
    start_pair,
    wait_until,
)

MAX_BUFFERED_BYTES = 2 * 2**20
MAX_HANDSHAKES = 3
# No connection ends because the process is slow.
LIMITS = Limits(connect_timeout=600, handshake_timeout=600, dead_peer_timeout=600, ping_interval=200)


class Names(Struct, tag=1):
    names: tuple[str, ...]


async def measure_peak_bytes(request):
    limits = replace(LIMITS, max_buffered_bytes_per_organization=MAX_BUFFERED_BYTES)
    find_identity = {CLIENT_KEY.public_key: CLIENT}.get
    server = Server(SERVER_KEY, lambda call: b"", Names, find_identity=find_identity, limits=limits)
    pool = ConnectionPool(CLIENT_KEY, limits=LIMITS)
    await server.start("127.0.0.1:0")
    tracemalloc.start()
    try:
        with suppress(UnavailableError):
            await pool.call(create_endpoint(server.address), request, bytes)
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
        await pool.close()
        await server.close()


@known_issue
@run_async
async def test_decoding_stays_near_an_organizations_memory_limit():
    """Both requests have 1.5 MB. The peak includes the client's buffers."""
    assert await measure_peak_bytes(Names(("a" * 1_500_000,))) < 8 * MAX_BUFFERED_BYTES
    if (peak_bytes := await measure_peak_bytes(Names(("ab",) * 500_000))) >= 8 * MAX_BUFFERED_BYTES:
        raise KnownIssueError(f"decoding takes {peak_bytes} bytes, with a limit of {MAX_BUFFERED_BYTES}")


async def is_handshake_evicted(source_hosts):
    """Open an idle socket from each of `source_hosts` while a member's handshake is in progress."""
    limits = replace(LIMITS, max_handshakes=MAX_HANDSHAKES)
    async with (
        start_pair(limits=limits, client_limits=limits) as (pool, endpoint, server),
        Relay(endpoint.address) as relay,
    ):
        relay.budgets["reply"] = 0
        call = asyncio.create_task(pool.call(relay.endpoint, Echo(b"a"), bytes))
        await wait_until(lambda: server.connection_count == 1)
        streams = [await open_stream(endpoint.address, local_addr=(host, 0)) for host in source_hosts]
        assert await streams[MAX_HANDSHAKES][0].read() == b""
        relay.budgets["reply"] = 1 << 60
        try:
            assert await call == b"a"
        except UnavailableError:
            return True
        finally:
            for _, writer in streams:
                writer.close()
        return False


@known_issue
@run_async
async def test_idle_sockets_from_many_addresses_displace_no_members_handshake():
    assert not await is_handshake_evicted(["127.0.0.2"] * 10)
    if await is_handshake_evicted([f"127.0.0.{index}" for index in range(2, 12)]):
        raise KnownIssueError("the server has closed the member's handshake")
