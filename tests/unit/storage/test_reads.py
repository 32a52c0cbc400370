"""Which reads of a shard are paced, and which reach the disk."""

import asyncio
import dataclasses
import mmap

import pytest

from fedvault.errors import RefusedError
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.requests import ReadShard
from fedvault.runtime.tasks import start_tasks
from fedvault.services.read_limits import MAX_READS_PER_PERIOD, PERIOD_SECONDS, ReadLimiter
from fedvault.services.storage import cache
from fedvault.services.storage.cache import ENTRY_OVERHEAD_BYTES, MAX_CACHE_BYTES, LruCache
from fedvault.services.storage.pacer import Pacer
from fedvault.services.storage.reads import MAX_PACED_READS_PER_ORGANIZATION
from fedvault.services.storage.shard_files import DamagedShardError
from fedvault.shards.file_layout import HEADER_BYTES
from tests.support.storage_node import CURRENT_ROUND
from tests.support.stored_shard import SENDER, StoredShard


def record_waits(node):
    waits = []

    async def record_wait(work_class, byte_count, max_seconds):
        waits.append((work_class, byte_count))

    node.pacer.wait_for_budget = record_wait
    return waits


@pytest.mark.parametrize(
    ("role", "round_number", "member", "is_paced"),
    [
        ("aggregator", CURRENT_ROUND, SENDER, False),
        ("member", CURRENT_ROUND, MODEL_MEMBER, False),
        ("member", 1, MODEL_MEMBER, True),
        ("auditor", 1, SENDER, True),
        ("auditor", CURRENT_ROUND, SENDER, True),
    ],
)
def test_only_reads_that_the_round_does_not_need_are_paced(tmp_path, role, round_number, member, is_paced):
    stored = StoredShard(tmp_path, round_number, member)
    stored.node.pacer = Pacer(stored.node.replica, stored.node.organization, read_clock=lambda: 0.0)
    waits = record_waits(stored.node)
    stored.read(role)
    assert (waits, stored.node.pacer.compute_traffic_seconds() > 0) == (
        [("audit", len(stored.data))] * is_paced,
        not is_paced,
    )


def test_repeated_reads_of_the_current_model_lose_the_priority_of_the_round(tmp_path, monkeypatch):
    monkeypatch.setattr("fedvault.services.read_limits.PERIOD_SECONDS", float("inf"))
    stored = StoredShard(tmp_path, CURRENT_ROUND, MODEL_MEMBER)
    waits = record_waits(stored.node)
    for _ in range(MAX_READS_PER_PERIOD + 2):
        stored.read("member")
    stored.read("auditor")
    assert len(waits) == 2


def test_repeated_reads_of_only_the_table_are_paced(tmp_path, monkeypatch):
    stored = StoredShard(tmp_path)
    monkeypatch.setattr("fedvault.services.read_limits.PERIOD_SECONDS", float("inf"))
    monkeypatch.setattr("fedvault.services.storage.reads.UNPACED_TABLE_BYTES", len(stored.table))
    waits = record_waits(stored.node)
    peer = next(peer for peer in stored.node.genesis.config.identities.values() if peer.role == "auditor")
    for _ in range(MAX_READS_PER_PERIOD + 2):
        reply = asyncio.run(stored.reads.read_shard(peer, ReadShard(stored.blob, 0, 0, 0, True)))
        reply.on_sent()
        assert reply.value == stored.table
    assert waits == [("audit", len(stored.table))] * 2


def test_limit_is_for_one_organization_subject_and_period():
    now = 0.0
    limiter = ReadLimiter(lambda: now)
    for _ in range(2 * MAX_READS_PER_PERIOD):
        limiter.check_limit("north", "model", 100)
        limiter.record_read("north", "model", 50)
    with pytest.raises(RefusedError, match="north has read these bytes 4 times in 60 s"):
        limiter.check_limit("north", "model", 100)
    assert limiter.is_within_limit("south", "model", 100) and limiter.is_within_limit("north", "shard", 100)
    now = PERIOD_SECONDS
    assert limiter.is_within_limit("north", "model", 100)


def test_many_reads_of_one_organization_do_not_fill_the_queue_of_the_pacer(tmp_path):
    stored, waiting = StoredShard(tmp_path, member=MODEL_MEMBER), []
    peers = [peer for peer in stored.node.genesis.config.identities.values() if peer.role == "member"]

    async def wait_forever(work_class, byte_count, max_seconds):
        waiting.append(work_class)
        await asyncio.Event().wait()

    async def start_reads():
        request = ReadShard(stored.blob, 0, 0, 2, False)
        async with start_tasks(
            *(stored.reads.read_shard(peer, request) for peer in [peers[0]] * 50 + peers[-1:])
        ):
            for _ in range(50):
                await asyncio.sleep(0)
            return len(waiting)

    stored.node.pacer.wait_for_budget = wait_forever
    assert asyncio.run(start_reads()) == MAX_PACED_READS_PER_ORGANIZATION + 1


def test_second_read_verifies_the_chunks_without_reading_the_table(tmp_path):
    stored = StoredShard(tmp_path)
    stored.read()
    stored.flip_bit(HEADER_BYTES)
    stored.flip_bit(len(stored.data))
    with pytest.raises(DamagedShardError, match="does not match its hash at stripe 1"):
        stored.read()
    assert stored.node.database.count_damaged() == 1


def test_repeated_read_stays_in_memory_until_the_round_fills_the_cache(tmp_path):
    stored = StoredShard(tmp_path)
    stored.read()
    stored.read()
    stored.path.unlink()
    stored.read()
    stored.node.cache.put(dataclasses.replace(stored.shard, index=1, data=mmap.mmap(-1, MAX_CACHE_BYTES)))
    assert stored.node.cache.byte_count == MAX_CACHE_BYTES
    with pytest.raises(DamagedShardError):
        stored.read()


def test_cache_evicts_the_least_recently_used_value():
    cache = LruCache(2 * (ENTRY_OVERHEAD_BYTES + 100))
    for key in "abc":
        cache.put(key, key, 100)
        cache.get("a")
    assert [cache.get(key) for key in "abc"] == ["a", None, "c"]


def test_nodes_on_one_host_divide_a_sixteenth_of_its_memory(tmp_path, monkeypatch):
    monkeypatch.setattr(cache, "read_memory_limit", lambda: 24 * 10**9)
    assert cache.ShardCache(cache.compute_memory_share(1)).max_bytes == MAX_CACHE_BYTES
    shards, shard = cache.ShardCache(cache.compute_memory_share(160)), StoredShard(tmp_path).shard
    for index in range(3):
        shards.put(dataclasses.replace(shard, index=index, data=mmap.mmap(-1, 4 * 10**6)))
    assert [index for index in range(3) if shards.get(shard.table.blob, index)] == [1, 2]
