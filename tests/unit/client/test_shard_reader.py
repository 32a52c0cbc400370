"""The order in which a read asks holders, with a pool whose nodes are functions."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from fedvault.formats.blobs import MODEL_MEMBER, Blob, BlobHeader, Code, PayloadShape
from fedvault.formats.config import Endpoint
from fedvault.remote.shard_reader import MAX_WINDOW_BYTES, BlobSource, ShardReader
from fedvault.remote.transfers import Transfers
from fedvault.shards.geometry import Geometry
from tests.support.virtual_time import read_loop_time, run_in_virtual_time

BLOB = Blob(BlobHeader(1, MODEL_MEMBER, PayloadShape(0, 250, 4), Code(10, 4)), bytes(32))
HOLDERS = [Endpoint(f"holder-{index}:1", bytes([index]) * 32) for index in range(14)]


def read_shards(silent_indexes, read_count=1):
    """Return the shard indexes that the last read got, and those that it requested, grouped by time."""
    requests = {}

    class Pool:
        def get_round_trip(self, endpoint):
            return 0.0

        async def call(self, endpoint, request, response_type, *, into, timeout):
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


@pytest.mark.parametrize(("data_shards", "expected_count"), [(1, 8), (2, 4), (10, 4)])
def test_fast_link_has_larger_windows_within_a_forwarders_limit(data_shards, expected_count):
    header = BlobHeader(1, MODEL_MEMBER, PayloadShape(0, 15 * 10**6, 4), Code(data_shards, 4))
    geometry, reader = Geometry(header), ShardReader(SimpleNamespace(byte_rate=10**10), bytes(32))
    reader.read_stripes = AsyncMock()
    asyncio.run(reader.read_windows(BlobSource(Blob(header, bytes(32)), ()), geometry.stripes, AsyncMock()))
    counts = [len(call.args[1]) for call in reader.read_stripes.call_args_list]
    assert len(counts) == expected_count and max(counts) * geometry.chunk_bytes <= MAX_WINDOW_BYTES
