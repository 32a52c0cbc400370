"""Members' expensive requests do not keep a storage node from serving the others."""

import asyncio
import time
from contextlib import AsyncExitStack

import pytest

from fedvault.formats.blobs import MODEL_MEMBER, Blob, BlobHeader, Code
from fedvault.formats.requests import GetStatus, ReadShard, Status
from fedvault.formats.state import BlobEntry
from fedvault.formats.storage_requests import ChallengeParity, GetNodeReport, NodeReport
from fedvault.network.pool import ConnectionPool
from fedvault.network.turns import DECAY_SECONDS, TurnQueue
from fedvault.runtime.tasks import start_tasks
from fedvault.services.storage import server as server_module
from fedvault.services.storage.assignments import Assignment
from tests.support.consortium import get_key
from tests.support.storage_node import create_node
from tests.support.stored_shard import StoredShard
from tests.unit.network.support import create_endpoint, run_async, take_turns_forever, wait_until


@run_async
@pytest.mark.parametrize("flooder_count", [1, 3])
async def test_request_is_answered_before_a_backlog_of_reports(tmp_path, monkeypatch, flooder_count):
    """The node has lost its disk, so each report lists all of its shards."""
    monkeypatch.setattr(server_module, "REPORT_WAIT_SECONDS", 0)
    node, report_count = create_node(tmp_path), 0
    for round_number in range(1, 2000):
        blob = Blob(BlobHeader(round_number, "member-00", 30_000, Code(2, 2, 4096)), bytes(32))
        entry = BlobEntry(0, bytes(32), blob, (0, 2, 4, 6), (0,) * 4)
        node.database.put_assignment(Assignment(entry, 0, True, 1))
    list_damaged = node.database.list_damaged

    def count_report(limit):
        nonlocal report_count
        report_count += 1
        return list_damaged(limit)

    node.database.list_damaged = count_report
    storage = server_module.StorageServer(node)
    storage.start_serving()
    async with AsyncExitStack() as stack:
        stack.push_async_callback(storage.server.close)
        await storage.server.start("127.0.0.1:0")
        endpoint = create_endpoint(storage.server.address, node.key)
        pools = [ConnectionPool(get_key(f"member-0{index}", "client")) for index in range(1 + flooder_count)]
        for pool in pools:
            stack.push_async_callback(pool.close)
            await pool.connect(endpoint)
        calls = (pool.call(endpoint, GetNodeReport(0), NodeReport) for pool in pools[1:] for _ in range(500))
        async with start_tasks(*calls) as tasks:
            await wait_until(lambda: report_count)
            await pools[0].call(endpoint, GetStatus(), Status)
            assert report_count < len(tasks) // 2


@run_async
async def test_read_that_waits_for_a_turn_does_not_block_the_queue_of_the_pacer(tmp_path):
    stored, turns = StoredShard(tmp_path, member=MODEL_MEMBER), TurnQueue()
    liar, *_, reader = (
        item for item in stored.node.genesis.config.identities.values() if item.role == "member"
    )
    queue, request = asyncio.Lock(), ReadShard(stored.blob, 0, 0, 2, False)

    async def wait_in_queue(work_class, byte_count, max_seconds):
        async with queue:
            turns.charge_time(liar.organization, 1e30)
            await asyncio.sleep(0)

    stored.node.pacer.wait_for_budget = wait_in_queue
    turns.charge_time("another liar", 1e20)
    read = turns.run_in_turns(liar.organization, stored.reads.read_shard(liar, request))
    async with (
        start_tasks(read) as (task,),
        start_tasks(*(take_turns_forever(turns, "another liar") for _ in range(4))),
    ):
        await asyncio.sleep(0)
        async with asyncio.timeout(20):
            assert (await stored.reads.read_shard(reader, request)).body == stored.data
        assert not task.done()


@run_async
async def test_terms_of_a_parity_challenge_are_charged_to_the_challenger(tmp_path, monkeypatch):
    stored, now = StoredShard(tmp_path), 0.0
    turns = TurnQueue(lambda: now)
    peer = next(item for item in stored.node.genesis.config.identities.values() if item.role == "validator")

    def compute_slowly(*arguments):
        nonlocal now
        time.sleep(0.05)
        now += DECAY_SECONDS

    monkeypatch.setattr("fedvault.services.storage.reads.compute_terms", compute_slowly)
    answer = stored.reads.answer_parity_challenge(peer, ChallengeParity(stored.blob, bytes(32), ()))
    await turns.run_in_turns(peer.organization, answer)
    assert turns.start_step(peer.organization) is None
