import asyncio

import pytest
from blake3 import blake3

from fedvault.errors import FedvaultError, UnavailableError
from fedvault.formats.blobs import BlobHeader, Code, PayloadShape
from fedvault.formats.state import BlobEntry
from fedvault.remote.transfers import Transfers, compute_transfer_timeout
from fedvault.runtime.tasks import gather_all, start_tasks
from fedvault.services.storage.assignments import Assignment
from fedvault.services.storage.pacer import SHARES, Pacer
from fedvault.services.storage.repair.rebuilder import Rebuilder
from fedvault.shards.errors import InvalidBlobError
from fedvault.shards.geometry import Geometry
from fedvault.transfers.scheduler import Job, Source
from tests.support.consortium import create_genesis
from tests.support.encoded_blobs import encode_blob
from tests.support.storage_node import create_node
from tests.support.virtual_time import read_loop_time, run_in_virtual_time

GENESIS = create_genesis(4)
STRIPES = range(4)
parametrize_sizes = pytest.mark.parametrize(
    "size", [30_000, PayloadShape(96, 100_000, 2)], ids=["version 1", "slices"]
)


def rebuild_own_shard(directory, size, wrong_indexes, wrong_stripe):
    """Rebuild shard 3 from holders that flip a bit in one stripe of the shards at `wrong_indexes`."""
    header = BlobHeader(1, "member-00", size, Code(2, 2, 4096))
    blob, table, shards = encode_blob(GENESIS.consortium_id, header, blake3().digest(header.length))
    geometry = Geometry(header)
    assert geometry.stripes == STRIPES

    async def call(endpoint, request, response_type, into, timeout, min_byte_rate):
        shard = bytearray(shards[request.shard_index])
        shard[wrong_stripe * geometry.chunk_bytes] ^= request.shard_index in wrong_indexes
        into[:] = shard[request.first_stripe * geometry.chunk_bytes :][: len(into)]
        return table if request.include_table else b""

    node = create_node(directory)
    node.pool.call = call
    assignment = Assignment(BlobEntry(0, bytes(32), blob, (0, 2, 4, 6), (0,) * 4), 3, True, 1)
    return asyncio.run(Rebuilder(node).obtain_shards(assignment, [3]))[3].data, shards[3]


@parametrize_sizes
@pytest.mark.parametrize("wrong_stripe", STRIPES)
def test_wrong_source_is_replaced(tmp_path, size, wrong_stripe):
    rebuilt, expected = rebuild_own_shard(tmp_path, size, {0}, wrong_stripe)
    assert rebuilt == expected


@parametrize_sizes
@pytest.mark.parametrize("wrong_stripe", STRIPES)
def test_too_many_wrong_sources_do_not_mark_the_blob_invalid(tmp_path, size, wrong_stripe):
    with pytest.raises(FedvaultError) as caught:
        rebuild_own_shard(tmp_path, size, {0, 1}, wrong_stripe)
    assert not isinstance(caught.value, InvalidBlobError)


def test_rebuild_fails_without_waiting_for_a_source_that_cannot_suffice(tmp_path):
    header = BlobHeader(1, "member-00", 30_000, Code(2, 2, 4096))
    blob, node = encode_blob(GENESIS.consortium_id, header, bytes(header.length))[0], create_node(tmp_path)

    async def call(endpoint, request, response_type, into, timeout, min_byte_rate):
        await asyncio.sleep(timeout if request.shard_index == 0 else 0)
        raise UnavailableError("no answer" if request.shard_index == 0 else "the shard is missing")

    node.pool.call = call
    assignment = Assignment(BlobEntry(0, bytes(32), blob, (2, 4, 6, 0), (0,) * 4), 3, True, 1)

    async def rebuild_shard():
        node.repair_downloads = Transfers(node.pool, read_clock=read_loop_time)
        with pytest.raises(UnavailableError, match="the shard is missing"):
            await Rebuilder(node).obtain_shards(assignment, [3])

    assert run_in_virtual_time(rebuild_shard())[1] < compute_transfer_timeout(0) / 10


def test_slow_repair_reads_do_not_block_the_round(tmp_path):
    header = BlobHeader(1, "member-00", PayloadShape(0, 4 * 10**6, 4), Code(7, 1))
    blob, table, _ = encode_blob(GENESIS.consortium_id, header, bytes(header.length))
    assignment = Assignment(BlobEntry(0, bytes(32), blob, tuple(range(8)), (0,) * 8), 0, True, 0)
    node, reads = create_node(tmp_path), []

    async def call(endpoint, request, response_type, into, timeout, min_byte_rate):
        if request.stripe_count:
            reads.append(request)
            await asyncio.Event().wait()
        return table

    async def run_loop_iterations():
        for _ in range(50):
            await asyncio.sleep(0)

    async def is_round_transfer_complete():
        job = Job(1, 10**6, lambda _: [Source(0, GENESIS.config.nodes[0].endpoint)])
        async with start_tasks(*(Rebuilder(node).obtain_shards(assignment, [0]) for _ in range(4))):
            await run_loop_iterations()
            async with start_tasks(node.downloads.fetch_one(job, lambda _: asyncio.sleep(0))) as (transfer,):
                await run_loop_iterations()
                return transfer.done()

    node.pool.call = call
    assert asyncio.run(is_round_transfer_complete()) and reads


def test_round_traffic_paces_the_queued_reads_and_finishes_the_oldest_blob_first(tmp_path, monkeypatch):
    """The traffic starts while all six repairs have reads in the scheduler's queue."""
    header = BlobHeader(1, "member-00", PayloadShape(0, 3 * 10**6, 4), Code(2, 2))
    blob, table, shards = encode_blob(GENESIS.consortium_id, header, blake3().digest(header.length))
    assignment = Assignment(BlobEntry(0, bytes(32), blob, (0, 2, 4, 6), (0,) * 4), 3, True, 1)
    node, start_times, byte_rate = create_node(tmp_path), [], SHARES["repair"] * 62_500_000
    node.pacer = Pacer(node.replica, node.organization, read_loop_time)
    node.repair_downloads = Transfers(node.pool, read_clock=read_loop_time)
    rebuilder = Rebuilder(node, read_loop_time)

    async def call_function(function, *arguments):
        return function(*arguments)

    async def call(endpoint, request, response_type, into, timeout, min_byte_rate):
        start_times.append((read_loop_time(), len(into)))
        await asyncio.sleep(0.01)
        if into:
            node.pacer.record_round_traffic(10**12)
        into[:] = shards[request.shard_index][request.first_stripe * Geometry(header).chunk_bytes :][
            : len(into)
        ]
        return table

    async def repair_blob():
        assert (await rebuilder.obtain_shards(assignment, [3]))[3].data == shards[3]
        return read_loop_time()

    monkeypatch.setattr(asyncio, "to_thread", call_function)
    node.pool.call, node.pool.get_round_trip = call, lambda endpoint: 0.01
    end_times, seconds = run_in_virtual_time(gather_all(repair_blob() for _ in range(6)))
    paced_sizes = [size for start_time, size in start_times if start_time > 0.015]
    assert sum(paced_sizes) > 4 * header.length
    assert sum(paced_sizes[:-1]) / seconds == pytest.approx(byte_rate, rel=0.05)
    assert end_times == sorted(end_times) and end_times[0] < seconds / 4
