"""A holder's pull of a model's shard over a slow or interrupted link, in virtual time."""

import asyncio
import math
import random
from contextlib import suppress
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedvault.errors import FedvaultError, RefusedError, UnavailableError
from fedvault.formats import model_requests
from fedvault.formats.blobs import Blob
from fedvault.formats.config import Identity
from fedvault.formats.model_requests import ModelTable, PullModelShard, ReadModelDelta
from fedvault.formats.statements import AttestedManifest, MemberSignature
from fedvault.ledger.chain import Ledger
from fedvault.network.pool import ConnectionPool
from fedvault.remote.transfers import Transfers
from fedvault.services.storage.models.model_pulls import ModelPulls
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import compute_shard_root, hash_chunk, verify_table
from fedvault.transfers.model_routes import ModelRoutes
from tests.support.consortium import Consortium
from tests.support.memory_store import MemoryStore
from tests.support.virtual_time import read_loop_time, run_in_virtual_time
from tests.unit.network.support import CLIENT_KEY

SIGNER = "member-00"
MAX_PULL_COUNT = 200


class SlowPool(ConnectionPool):
    """Each aggregator sends its bodies in order at `byte_rate`, and all calls fail every `reset_seconds`."""

    def __init__(self, shard, chunk_bytes, byte_rate, reset_seconds):
        super().__init__(CLIENT_KEY)
        self.shard, self.chunk_bytes = shard, chunk_bytes
        self.byte_rate, self.reset_seconds = byte_rate, reset_seconds
        self.locks, self.requests, self.max_slice = {}, [], math.inf
        # This machine trickles, and the others refuse every early read.
        self.liar = None

    async def call(self, endpoint, request, response_type, *, into, timeout, min_byte_rate=math.inf):
        self.requests.append(request)
        if request.end_slice > self.max_slice or (self.liar not in (None, endpoint) and not request.permit):
            raise RefusedError("this aggregator lacks that part", "not_found")
        byte_rate = 5000 if endpoint == self.liar else self.byte_rate
        seconds = self.reset_seconds - read_loop_time() % self.reset_seconds
        with suppress(TimeoutError):
            async with asyncio.timeout(seconds if byte_rate >= min_byte_rate else min(seconds, timeout)):
                async with self.locks.setdefault(endpoint, asyncio.Lock()):
                    await asyncio.sleep(len(into) / byte_rate)
                into[:] = self.shard[request.first_slice * self.chunk_bytes :][: len(into)]
                return
        raise UnavailableError("the call has timed out, or its connection is lost")


class Holder:
    """The default holder of shard 0, and its own Uploads, which return the stored shard as the receipt."""

    def __init__(self, byte_rate, reset_seconds=1e6):
        consortium = Consortium(slice_count=40)
        head, consortium_id = Ledger(consortium.genesis, MemoryStore()).head, consortium.consortium_id
        manifest = consortium.create_manifest(head)
        self.header = header = manifest.model.blob.header
        geometry = Geometry(header)
        self.shard = memoryview(random.Random(0).randbytes(geometry.shard_bytes))
        hashes = bytearray(geometry.table_bytes)
        for stripe in range(geometry.stripe_count):
            offset, digest = stripe * geometry.row_bytes, hash_chunk(geometry.get_chunk(self.shard, stripe))
            hashes[offset : offset + len(digest)] = digest
        blob = Blob(header, compute_shard_root(consortium_id, header, bytes(hashes)))
        self.table = verify_table(consortium_id, blob, bytes(hashes))
        attested = AttestedManifest(replace(manifest, model=replace(manifest.model, blob=blob)), ())
        self.request = PullModelShard(ModelTable(attested, b""), 0, MemberSignature(SIGNER, bytes(64)))
        self.routes, self.round_number = ModelRoutes(consortium.genesis, head.config, ()), header.round_number
        self.pool = SlowPool(self.shard, geometry.chunk_bytes, byte_rate, reset_seconds)
        self.node = node = SimpleNamespace(
            genesis=consortium.genesis,
            replica=SimpleNamespace(for_task=head.for_task, get_round_number=lambda _: self.round_number),
            start_task=asyncio.create_task,
            downloads=Transfers(self.pool, read_clock=read_loop_time),
        )
        self.pulls = ModelPulls(node, self, None)

    async def authorize(self, peer, request):
        return self.table

    def is_stored(self, claim):
        return False

    async def admit(self, peer, request, length):
        return memoryview(bytearray(length))

    def end_upload(self, body):
        pass

    async def store(self, body):
        return body

    async def pull_shard(self):
        with suppress(FedvaultError):
            return await self.pulls.answer_request(Identity("aggregator", SIGNER, SIGNER), self.request)


def repeat_pull(has_early_reads, *link_options):
    async def run():
        holder = Holder(*link_options)
        if has_early_reads:
            holder.pulls.start_early_reads(holder.header, holder.routes, 0)
        for _ in range(MAX_PULL_COUNT):
            if shard := await holder.pull_shard():
                assert shard == holder.shard
                return holder
        pytest.fail(f"none of {MAX_PULL_COUNT} pulls has stored the shard")

    return run_in_virtual_time(run())[0]


@pytest.mark.parametrize("has_early_reads", [False, True])
@pytest.mark.parametrize("link_options", [(6000,), (200_000, 1.0)], ids=["slow", "resets"])
def test_pulls_store_a_shard_that_no_single_request_can_read(has_early_reads, link_options):
    repeat_pull(has_early_reads, *link_options)


@pytest.mark.parametrize("has_early_reads", [False, True])
def test_fast_link_needs_one_request_for_each_partition(has_early_reads):
    holder = repeat_pull(has_early_reads, 1e9)
    assert len(holder.pool.requests) == len(holder.routes.list_holder_sources(0))


@pytest.mark.parametrize("has_early_reads", [False, True])
def test_large_partition_is_read_once_in_windows(has_early_reads, monkeypatch):
    monkeypatch.setattr(model_requests, "MAX_SHARD_READ_BYTES", 3 * Holder(1e9).pool.chunk_bytes)
    windows = [
        range(item.first_slice, item.end_slice) for item in repeat_pull(has_early_reads, 1e9).pool.requests
    ]
    assert max(map(len, windows)) == 3
    assert sorted(index for window in windows for index in window) == list(range(40))


def test_machine_that_trickles_an_early_read_does_not_hold_the_pull():
    async def pull_shard():
        holder = Holder(1e9)
        holder.pool.liar = next(iter(holder.routes.list_holder_sources(0).values()))[0].peer
        holder.pulls.start_early_reads(holder.header, holder.routes, 0)
        assert await holder.pull_shard() == holder.shard
        assert holder.pool.locks[holder.pool.liar].locked(), "the pull has waited for the liar's bodies"
        holder.round_number += 1
        holder.pulls.discard_early_reads()
        await asyncio.sleep(1)
        assert not holder.pool.locks[holder.pool.liar].locked(), "an early read has outlasted its round"

    run_in_virtual_time(pull_shard())


def test_early_read_leaves_a_lagging_machine_before_it_is_late():
    """The others' reads take 0.3 s, so the scheduler alone would hedge it after 0.5 s."""

    async def read_early():
        holder = Holder(1e9)
        sources, read_shard = holder.routes.list_holder_sources(0), holder.pool.call
        lagging = next(iter(sources.values()))[0].peer
        holder.routes.plan_holder_probes = lambda: {
            item.peer: 0 for items in sources.values() for item in items
        }

        async def call(endpoint, request, *arguments, **options):
            await asyncio.sleep(60 if endpoint == lagging else 0.01 * isinstance(request, ReadModelDelta))
            if not isinstance(request, ReadModelDelta):
                await asyncio.sleep(0.3)
                await read_shard(endpoint, request, *arguments, **options)

        holder.pool.call = call
        holder.pulls.start_early_reads(holder.header, holder.routes, 0)
        assert await holder.pull_shard() == holder.shard
        assert not any(request.permit for request in holder.pool.requests)

    assert run_in_virtual_time(read_early())[1] < 0.45


@pytest.mark.parametrize("has_round_ended", [False, True])
def test_failed_pull_keeps_its_chunks_only_until_the_round_ends(has_round_ended):
    async def list_repeated_slices():
        holder = Holder(200_000, 1.0)
        holder.pool.max_slice = max(item.stop for item in holder.routes.list_holder_sources(0)) - 1
        assert await holder.pull_shard() is None
        holder.pool.max_slice = math.inf
        holder.round_number += has_round_ended
        holder.pulls.discard_early_reads()
        holder.pool.requests, holder.pool.byte_rate, holder.pool.reset_seconds = [], 1e9, 1e6
        assert await holder.pull_shard() == holder.shard
        return [request.first_slice for request in holder.pool.requests]

    assert (0 in run_in_virtual_time(list_repeated_slices())[0]) == has_round_ended


@pytest.mark.parametrize(
    ("has_round_ended", "is_assigned", "is_stored"),
    [(False, False, True), (True, True, True), (True, False, False)],
)
def test_pull_outlasts_its_round_only_on_the_shards_holder(has_round_ended, is_assigned, is_stored):
    async def pull_shard():
        holder = Holder(6000)
        holder.node.replica.is_assigned = lambda position, key: is_assigned
        pull = asyncio.create_task(holder.pull_shard())
        await asyncio.sleep(1)
        holder.round_number += has_round_ended
        holder.pulls.discard_early_reads()
        assert await pull == (holder.shard if is_stored else None)
        assert not any(lock.locked() for lock in holder.pool.locks.values())

    run_in_virtual_time(pull_shard())
