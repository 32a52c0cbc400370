"""A sender announces its own node as the holder of its update, and then certifies correct holders."""

import asyncio

import pytest

from fedvault.errors import RefusedError
from fedvault.formats.blobs import Blob, BlobHeader, Code, PayloadShape
from fedvault.formats.config import Endpoint
from fedvault.remote.shard_reader import BlobSource, ShardReader
from fedvault.remote.transfers import Transfers
from fedvault.runtime.tasks import gather_all
from tests.support.pools import UnmeasuredPool
from tests.support.virtual_time import read_loop_time, run_in_virtual_time

BLOB = Blob(BlobHeader(1, "member-05", PayloadShape(0, 15 * 10**6, 4), Code(10, 4)), bytes(32))
HOLDERS = [Endpoint(f"holder-{index}:1", bytes([index]) * 32) for index in range(14)]
SENDER_NODE = Endpoint("sender:1", bytes([255]) * 32)
SLOW_SHARD_COUNT, SLOW_REPLY_SECONDS, REPLY_SECONDS = 3, 10, 0.05


class Pool(UnmeasuredPool):
    """The sender's node serves SLOW_SHARD_COUNT shards slowly, and never the others."""

    async def call(self, endpoint, request, response_type, *, into, timeout, min_byte_rate):
        is_served = request.shard_index < SLOW_SHARD_COUNT
        await asyncio.sleep(
            REPLY_SECONDS if endpoint != SENDER_NODE else SLOW_REPLY_SECONDS if is_served else 3600
        )
        return b""


@pytest.mark.parametrize("slow_seconds", [0, SLOW_REPLY_SECONDS + 2, 10 * SLOW_REPLY_SECONDS])
def test_false_holders_delay_no_read_after_the_certificate(slow_seconds):
    """The slow replies raise the typical duration, so the stalled transfers do not become late by it."""

    async def measure_delay():
        transfers = Transfers(Pool(), read_clock=read_loop_time)
        reader, source = ShardReader(transfers, bytes(32)), BlobSource(BLOB, (), is_uploading=True)
        windows = [range(start, start + 8) for start in range(0, 48, 8)]
        read = asyncio.create_task(
            gather_all(reader.read_unverified_stripes(source, item) for item in windows)
        )
        for count, seconds in ((SLOW_SHARD_COUNT, slow_seconds), (10, 0.2)):
            source.holders = [SENDER_NODE] * count
            transfers.request_poll()
            await asyncio.sleep(seconds)
        source.holders, source.is_uploading, start_time = HOLDERS, False, read_loop_time()
        transfers.request_poll()
        await read
        return read_loop_time() - start_time

    assert run_in_virtual_time(measure_delay())[0] < 1


@pytest.mark.parametrize("refusal_seconds", [REPLY_SECONDS, 1.5], ids=["before", "after"])
def test_holders_that_were_asked_before_their_shards_arrived_are_asked_once_more(refusal_seconds):
    """One holder stalls, so the read would not even fail until its timeout. The upload ends at 1 s."""
    request_counts = dict.fromkeys(HOLDERS, 0)

    class EarlyPool(UnmeasuredPool):
        async def call(self, endpoint, request, response_type, **options):
            request_counts[endpoint] += 1
            is_early = endpoint in HOLDERS[1:6] and read_loop_time() < start_times[0] + 0.5
            seconds = refusal_seconds if is_early else REPLY_SECONDS
            await asyncio.sleep(3600 if endpoint == HOLDERS[0] else seconds)
            if is_early:
                raise RefusedError("the node has no such shard", "not_found")
            return b""

    async def measure_seconds():
        start_times.append(read_loop_time())
        transfers = Transfers(EarlyPool(), read_clock=read_loop_time)
        source = BlobSource(BLOB, HOLDERS, is_uploading=True)
        reader = ShardReader(transfers, bytes(32))
        read = asyncio.create_task(reader.read_unverified_stripes(source, range(2)))
        await asyncio.sleep(1)
        source.is_uploading = False
        transfers.request_poll()
        assert len(await read) == 10
        return read_loop_time() - start_times[0]

    start_times = []
    assert run_in_virtual_time(measure_seconds())[0] < 2
    assert max(request_counts.values()) == 2
