"""The order of an upload's shards, with a pool whose nodes are functions."""

import asyncio

import pytest

from fedvault.formats.config import Endpoint
from fedvault.remote import send_queue

SHARD_COUNT = 14


class RecordingPool:
    """The node on port n has a round trip of n ms. Those in `silent_ports` never take a shard."""

    def __init__(self, silent_ports=()):
        self.silent_ports, self.ports, self.active_count, self.max_active_count = silent_ports, [], 0, 0

    async def measure_round_trip(self, endpoint):
        return int(endpoint.address.rpartition(":")[2]) / 1000

    async def call(self, endpoint, request, response_type, *, body, on_sent, timeout):
        self.ports.append(port := int(endpoint.address.rpartition(":")[2]))
        self.active_count += 1
        self.max_active_count = max(self.max_active_count, self.active_count)
        await (asyncio.Event().wait() if port in self.silent_ports else asyncio.sleep(0))
        self.active_count -= 1
        on_sent()
        return port


def send_shards(pool, host="node.example", shard_bytes=send_queue.MIN_QUEUED_BYTES):
    async def send_all():
        queue, shard = send_queue.SendQueue(pool), memoryview(bytes(shard_bytes))
        tasks = {
            port: asyncio.create_task(
                queue.send_shard(Endpoint(f"{host}:{port}", bytes(32)), None, shard, list)
            )
            for port in range(SHARD_COUNT)
        }
        async with asyncio.timeout(60):
            await asyncio.gather(*(task for port, task in tasks.items() if port not in pool.silent_ports))

    asyncio.run(send_all())
    return pool


@pytest.mark.parametrize("host", ["node.example", "127.0.0.1"])
def test_few_shards_are_sent_at_a_time_and_the_most_distant_first(monkeypatch, host):
    monkeypatch.setattr(send_queue, "STALL_SECONDS", 600)
    pool = send_shards(RecordingPool(), host)
    assert pool.max_active_count == send_queue.MAX_CONCURRENT_SENDS
    assert pool.ports == list(reversed(range(SHARD_COUNT)))


def test_silent_nodes_do_not_block_the_others(monkeypatch):
    monkeypatch.setattr(send_queue, "STALL_SECONDS", 0.01)
    assert sorted(send_shards(RecordingPool(range(3, SHARD_COUNT))).ports) == list(range(SHARD_COUNT))


def test_small_shards_are_not_queued():
    assert send_shards(RecordingPool(), shard_bytes=1000).max_active_count == SHARD_COUNT
