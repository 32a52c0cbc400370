"""When a storage node runs a read barrier, and which reads depend on it."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from fedvault.errors import UnavailableError
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.storage_requests import ChallengeShard
from fedvault.services.storage import reads
from fedvault.services.storage.assignments import get_position
from fedvault.services.storage.freshness import ReplicaFreshness
from tests.support.storage_node import CURRENT_ROUND
from tests.support.stored_shard import SENDER, StoredShard
from tests.support.virtual_time import read_loop_time, run_in_virtual_time


def run_requests(upload_times, read_times, has_quorum=True):
    """A barrier and the catch-up take 0.5 s each. Return when barriers start, and when reads end."""
    barrier_times, end_times = [], []

    async def find_confirmed_head():
        barrier_times.append(read_loop_time())
        await asyncio.sleep(0.5)
        return SimpleNamespace(header=SimpleNamespace(height=1)) if has_quorum else None

    async def run_scenario():
        freshness = ReplicaFreshness(
            SimpleNamespace(find_confirmed_head=find_confirmed_head),
            SimpleNamespace(wait_for_height=lambda height, timeout: asyncio.sleep(0.5)),
            asyncio.create_task,
        )
        for upload_time in upload_times:
            asyncio.get_running_loop().call_at(upload_time, freshness.start_barrier)
        for read_time in read_times:
            await asyncio.sleep(read_time - read_loop_time())
            assert await freshness.wait_until_recent() == has_quorum
            end_times.append(read_loop_time())
        await asyncio.sleep(600)

    run_in_virtual_time(run_scenario())
    return barrier_times, end_times


@pytest.mark.parametrize(
    ("upload_times", "read_times", "expected"),
    [
        ([], [], ([], [])),
        ([], [0], ([0], [1])),
        ([0, 0.5, 3], [2], ([0], [2])),
        ([0], [6, 12, 18], ([0, 6, 12, 18], [6, 12, 18])),
        ([0], [10.5], ([0, 10.5], [11.5])),
    ],
    ids=["idle", "first_read", "read_after_uploads", "sequence_of_reads", "expired"],
)
def test_read_waits_only_without_a_recent_barrier(upload_times, read_times, expected):
    assert run_requests(upload_times, read_times) == expected


def test_only_the_first_read_waits_for_a_missing_quorum():
    assert run_requests([], [0, 1, 7], has_quorum=False) == ([0, 7], [0.5, 1, 7])


@pytest.mark.parametrize(
    ("round_number", "member", "role", "expected_count"),
    [
        (CURRENT_ROUND, SENDER, "auditor", 1),
        (CURRENT_ROUND + 1, SENDER, "auditor", 1),
        (CURRENT_ROUND, "member-03", "aggregator", 1),
        (CURRENT_ROUND - 1, SENDER, "auditor", 0),
        (CURRENT_ROUND, MODEL_MEMBER, "auditor", 0),
        (CURRENT_ROUND, SENDER, "member", 0),
    ],
)
def test_reads_that_need_a_barrier(tmp_path, round_number, member, role, expected_count):
    shard = StoredShard(tmp_path, round_number, member)
    shard.read(role)
    assert shard.reads.freshness.wait_until_recent.await_count == expected_count


def test_without_a_quorum_only_a_certified_update_is_served(tmp_path, monkeypatch):
    monkeypatch.setattr(reads, "STATE_WAIT_SECONDS", 0)
    shard = StoredShard(tmp_path, CURRENT_ROUND)
    shard.reads.freshness.wait_until_recent = mock.AsyncMock(return_value=False)
    shard.read()
    shard.node.database.delete_assignment(get_position(shard.blob.header))
    with pytest.raises(UnavailableError, match="no quorum confirms"):
        shard.read()


def demand_chunk(shard):
    """Send a challenge for a masked update's chunk as the validator of a member that is not its sender."""
    shard.node.replica.is_masked_round = lambda task, round_number: True
    peers = shard.node.genesis.config.identities.values()
    peer = next(peer for peer in peers if peer.role == "validator" and peer.organization != SENDER)
    request = ChallengeShard(shard.blob, 0, 0, 1, bytes(32), True)
    reply = asyncio.run(shard.reads.answer_challenge(peer, request))
    reply.on_sent()
    assert reply.body == shard.data[: len(shard.data) // 2]


def test_without_a_quorum_a_challenge_gets_only_a_chunk_of_a_certified_update(tmp_path, monkeypatch):
    monkeypatch.setattr(reads, "STATE_WAIT_SECONDS", 0)
    monkeypatch.setattr(reads, "authorize_read", mock.AsyncMock())
    shard = StoredShard(tmp_path, CURRENT_ROUND)
    shard.reads.freshness.wait_until_recent = mock.AsyncMock(return_value=False)
    demand_chunk(shard)
    shard.node.database.delete_assignment(get_position(shard.blob.header))
    with pytest.raises(UnavailableError, match="no quorum confirms"):
        demand_chunk(shard)


def test_chunk_of_a_challenge_is_paced_as_an_audit(tmp_path, monkeypatch):
    monkeypatch.setattr(reads, "authorize_read", mock.AsyncMock())
    shard = StoredShard(tmp_path)
    shard.node.pacer.wait_for_budget = mock.AsyncMock()
    demand_chunk(shard)
    shard.node.pacer.wait_for_budget.assert_awaited_once_with("audit", len(shard.data) // 2, mock.ANY)
