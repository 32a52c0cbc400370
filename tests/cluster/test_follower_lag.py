"""The validator that a follower asks first sends valid replies in time, but withholds the newest blocks."""

import asyncio
from pathlib import Path

import pytest
from msgspec.structs import replace

from fedvault.errors import RefusedError
from fedvault.formats import requests
from fedvault.formats.governance import SetWeight
from fedvault.governance.proposals import submit_proposal, withdraw_proposal
from fedvault.ledger import prover
from fedvault.services.storage import follower, freshness
from fedvault.services.validator.queries import LedgerQueries
from tests.cluster.governance_support import execute_proposal, read_head, read_shard
from tests.cluster.harness import TIMEOUT
from tests.support.faulty_rounds import ControlledRound
from tests.support.faulty_servers import count_faults, record_fault, spawn_faulty, wrap_method

FAULTY_MEMBER = "member-03"
BLOCK_COUNT = 40
# The delay is below HEDGE_SECONDS.
DELAY_SECONDS = 0.3


def serve_single_blocks():
    """Answer a poll for a past height with the proof of exactly that height."""
    heads, batches = {}, {}

    @wrap_method(LedgerQueries, "notify_commit")
    def record_proofs(original, queries):
        ledger, height = queries.ledger, queries.ledger.head.header.height
        if not ledger.is_catching_up:
            heads[height] = prover.create_head_proof(ledger, 0)
            batches[height] = prover.create_batch(ledger, height, 0)
        original(queries)

    @wrap_method(LedgerQueries, "answer")
    async def answer(original, queries, request):
        match request:
            case requests.GetHead(min_height=height, min_round=0, decided_round=None) if height in heads:
                reply = heads[height]
            case requests.GetBlocks(height, last_height=None) if height in batches:
                reply = batches[height]
            case requests.GetBlocks(height):
                reply = await original(queries, replace(request, last_height=height))
            case _:
                return await original(queries, request)
        record_fault()
        await asyncio.sleep(DELAY_SECONDS)
        return reply


async def poll_head(ledger, height, last_height):
    return (await ledger.wait_for_head(height + 1)).header.height


async def poll_blocks(ledger, height, last_height):
    return (await ledger.fetch_batch(height + 1)).blocks[-1].header.height


async def read_range(ledger, height, last_height):
    return (await ledger.fetch_batch(height + 1, last_height)).blocks[-1].header.height


@pytest.fixture(scope="module")
def shared_cluster(create_module_cluster):
    cluster = create_module_cluster(start=False)
    spawn_faulty(cluster, serve_single_blocks, [f"{FAULTY_MEMBER}-validator"], [])
    cluster.start()
    return cluster


@pytest.mark.parametrize("fetch_next_height", [poll_head, poll_blocks, read_range])
def test_follower_does_not_need_one_request_for_each_block(shared_cluster, fetch_next_height):
    cluster, validator = shared_cluster, f"{FAULTY_MEMBER}-validator"
    reader, writer = cluster.get_client(FAULTY_MEMBER), cluster.get_client("member-00")
    ledger = reader.session.ledger
    height = reader.run(ledger.read_barrier(), TIMEOUT).header.height
    for _ in range(BLOCK_COUNT // 2):
        status = writer.run(submit_proposal(writer.session, [SetWeight(FAULTY_MEMBER, 2)], "test"), TIMEOUT)
        writer.run(withdraw_proposal(writer.session, status.number), TIMEOUT)
    last_height, fault_count = read_head(cluster).header.height, count_faults(cluster, validator)
    for _ in range(BLOCK_COUNT // 2):
        if height < last_height:
            height = reader.run(fetch_next_height(ledger, height, last_height), TIMEOUT)
    assert height >= last_height
    assert count_faults(cluster, validator) > fault_count


def poll_only_for_waiters(trigger_path):
    """While `trigger_path` exists, a node's idle polls get no reply, as if they had reached only liars."""
    freshness.MAX_BARRIER_AGE_SECONDS = freshness.RENEWAL_SECONDS = 0.0

    @wrap_method(follower.LedgerClient, "fetch_batch")
    async def fetch_batch(original, ledger, first_height, last_height, hedge_seconds):
        batch = await original(ledger, first_height, last_height, hedge_seconds)
        if hedge_seconds == follower.LAZY_HEDGE_SECONDS and Path(trigger_path).exists():
            await asyncio.Future()
        return batch


def test_stale_node_refuses_a_suspended_reader_and_serves_others_without_a_quorum(create_cluster, tmp_path):
    cluster = create_cluster(
        aggregation={"aggregators": ["member-00", "member-01", FAULTY_MEMBER]}, start=False
    )
    spawn_faulty(cluster, poll_only_for_waiters, cluster.list_names("storage"), [tmp_path / "trigger"])
    cluster.start()
    current = ControlledRound(cluster)
    (certificate,) = current.submit_updates(["member-00"])
    assert read_shard(cluster, FAULTY_MEMBER, "aggregator", current.number, "member-00")
    (tmp_path / "trigger").touch()
    execute_proposal(cluster, "--suspend", FAULTY_MEMBER)
    current.submit_updates(["member-01"])
    with pytest.raises(RefusedError):
        read_shard(cluster, FAULTY_MEMBER, "aggregator", current.number, "member-01")
    cluster.kill(*cluster.list_names("validator")[2:])
    update = current.auditor.get_update(current.number, "member-00", timeout=TIMEOUT)
    assert update.fingerprint == certificate.fingerprint
