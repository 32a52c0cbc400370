"""Reads whose bodies arrive slowly, in virtual time. The caller disables the sockets."""

import asyncio
import math
from contextlib import suppress
from types import SimpleNamespace

from fedvault.errors import UnavailableError
from fedvault.formats.config import Endpoint
from fedvault.formats.encoding import encode
from fedvault.network import frames
from fedvault.network.pool import ConnectionPool
from fedvault.remote.transfers import Transfers, compute_transfer_timeout
from fedvault.runtime.tasks import start_tasks
from fedvault.services.aggregator.readers import AttemptReader
from fedvault.transfers.scheduler import Source
from tests.support.virtual_time import read_loop_time, run_in_virtual_time
from tests.unit.network.support import CLIENT_KEY, SERVER_KEY, Echo

HOLDER = Endpoint("holder.example:1", SERVER_KEY.public_key)
BODY_BYTES = 1_200_000
TIMEOUT = compute_transfer_timeout(BODY_BYTES)


async def send_replies(pool, byte_rate, max_bytes, select_call, holder=HOLDER):
    """Each second, deliver `byte_rate` bytes of the body that `select_call` selects from the call ids."""
    peer = pool.get_peer(holder)
    while peer.received_body_bytes < max_bytes:
        await asyncio.sleep(1)
        connection = peer.connection
        if not connection.incoming_bodies:
            return
        body = connection.incoming_bodies[select_call(connection.incoming_bodies)]
        if not (start := body.received_bytes):
            connection.handle_frame(frames.REPLY, body.call_id, encode(b""), body.length)
        length = body.add_range(start, min(start + byte_rate, body.length))
        connection.handle_session_body_progress(body, length)


def run_reads(
    byte_rate, read_count=1, max_bytes=math.inf, select_call=min, create_reader=AttemptReader, other_rates=()
):
    """Return the time at which each read has timed out, or None after its success.

    With a `select_call` other than `min`, further reads follow without end. Other holders send one body each
    at `other_rates`.
    """

    async def run():
        pool = ConnectionPool(CLIENT_KEY)
        reader = create_reader(Transfers(pool), b"")
        reader.wrap_request = lambda *_: Echo()

        async def read_shard(holder=HOLDER):
            with suppress(UnavailableError):
                await reader.request_shard(Source(0, holder), SimpleNamespace(), BODY_BYTES)
                return None
            return read_loop_time()

        async def read_forever():
            while select_call is not min:
                await read_shard()

        reads = [read_shard() for _ in range(read_count)]
        for index, rate in enumerate(other_rates):
            holder = Endpoint(f"holder-{index}.example:1", SERVER_KEY.public_key)
            reads += [read_shard(holder), send_replies(pool, rate, BODY_BYTES, min, holder)]
        async with start_tasks(
            *reads, read_forever(), send_replies(pool, byte_rate, max_bytes, select_call)
        ) as tasks:
            async with asyncio.timeout(3600):
                return await asyncio.gather(*tasks[:read_count])

    return run_in_virtual_time(run())[0]
