"""The order in which a read asks holders, with a pool whose nodes are functions."""

import asyncio

import pytest

from fedvault.formats.blobs import MODEL_MEMBER, Blob, BlobHeader, Code, PayloadShape
from fedvault.formats.config import Endpoint
from fedvault.remote.shard_reader import MAX_REQUEST_BYTES, BlobSource, ShardReader
from fedvault.remote.transfers import Transfers
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import compute_shard_root, hash_chunk
from tests.support.pools import UnmeasuredPool
from tests.support.virtual_time import read_loop_time, run_in_virtual_time

BLOB = Blob(BlobHeader(1, MODEL_MEMBER, PayloadShape(0, 250, 4), Code(10, 4)), bytes(32))
HOLDERS = [Endpoint(f"holder-{index}:1", bytes([index]) * 32) for index in range(14)]


def read_shards(silent_indexes, read_count=1):
    """Return the shard indexes that the last read got, and those that it requested, grouped by time."""
    requests = {}

    class Pool(UnmeasuredPool):
        async def call(self, endpoint, request, response_type, *, into, timeout, min_byte_rate):
            requests.setdefault(read_loop_time(), []).append(request.shard_index)
            await (asyncio.Event().wait() if request.shard_index in silent_indexes else asyncio.sleep(0.01))
            return b""

    async def read():
        reader = ShardReader(Transfers(Pool(), read_clock=read_loop_time), bytes(32))
        for _ in range(read_count):
            requests.clear()
            shards = await reader.read_unverified_stripes(BlobSource(BLOB, HOLDERS), range(1))
        return sorted(shards), list(requests.values())

    return run_in_virtual_time(read())[0]


def test_no_other_holder_is_asked_while_the_first_ones_answer():
    assert read_shards(()) == ([*range(10)], [[*range(10)]])


def test_first_hedge_asks_one_holder_for_each_late_one():
    assert read_shards(range(2))[1] == [[*range(10)], [10, 11]]


def test_second_hedge_asks_all_remaining_holders():
    assert read_shards(range(9, 13)) == ([*range(9), 13], [[*range(10)], [10], [11, 12, 13]])


def test_next_read_avoids_the_silent_holders():
    assert read_shards(range(4), read_count=2)[1] == [[*range(4, 14)]]


def test_table_and_chunks_are_requested_at_once():
    geometry, request_times = Geometry(BLOB.header), []
    table = (hash_chunk(bytes(geometry.chunk_bytes)) * 14).ljust(geometry.table_bytes, b"\0")
    blob = Blob(BLOB.header, compute_shard_root(bytes(32), BLOB.header, table))

    async def call(endpoint, request, response_type, *, into, timeout, min_byte_rate):
        request_times.append(read_loop_time())
        await asyncio.sleep(0.02 if request.include_table else 0.01)
        return table if request.include_table else b""

    async def read():
        pool = UnmeasuredPool(call=call)
        reader = ShardReader(Transfers(pool, read_clock=read_loop_time), bytes(32))
        return await reader.read_stripes(BlobSource(blob, HOLDERS), range(1))

    assert len(run_in_virtual_time(read())[0]) == 10
    assert request_times == request_times[:1] * 11


def test_certified_holders_replace_an_announced_one_at_once():
    """Without that, the stalled transfers would be late only after MIN_STALL_SECONDS."""
    announced = Endpoint("sender:1", bytes(32))

    async def call(endpoint, request, response_type, *, into, timeout, min_byte_rate):
        await (asyncio.Event().wait() if endpoint == announced else asyncio.sleep(0.01))
        return b""

    async def read():
        reader = ShardReader(Transfers(UnmeasuredPool(call=call), read_clock=read_loop_time), bytes(32))
        source = BlobSource(BLOB, [announced] * 14, is_uploading=True)
        task = asyncio.create_task(reader.read_unverified_stripes(source, range(1)))
        await asyncio.sleep(0.1)
        source.holders, source.is_uploading, start_time = HOLDERS, False, read_loop_time()
        return len(await task), read_loop_time() - start_time

    shard_count, seconds = run_in_virtual_time(read())[0]
    assert shard_count == 10 and seconds < 0.1


@pytest.mark.parametrize(("data_shards", "expected_count"), [(1, 8), (2, 5), (10, 5)])
def test_window_bounds_the_bytes_of_a_request(data_shards, expected_count):
    header = BlobHeader(1, MODEL_MEMBER, PayloadShape(0, 15 * 10**6, 4), Code(data_shards, 4))
    geometry = Geometry(header)
    counts = [len(window) for window in ShardReader(None, bytes(32)).list_windows(header, geometry.stripes)]
    assert len(counts) == expected_count and max(counts) * geometry.chunk_bytes <= MAX_REQUEST_BYTES


def test_six_of_the_largest_stripes_are_one_window():
    header = BlobHeader(1, "member-00", PayloadShape(128, 320 * 2**19, 4), Code(10, 4))
    assert ShardReader(None, bytes(32)).list_windows(header, range(12)) == [range(6), range(6, 12)]
