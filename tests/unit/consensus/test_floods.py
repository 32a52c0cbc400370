"""One member's expensive messages do not keep a validator from serving the others."""

import asyncio
import secrets
from contextlib import AsyncExitStack

import pytest

from fedvault.consensus.effects import Send
from fedvault.consensus.events import MessageReceived
from fedvault.consensus.messages import Envelope, PendingRecords, SyncRequest, SyncResponse, Vote, VoteKind
from fedvault.consensus.settings import MAX_MESSAGES_PER_ENVELOPE
from fedvault.errors import InvalidInputError
from fedvault.formats import requests
from fedvault.formats.encoding import encode
from fedvault.network.pool import ConnectionPool
from fedvault.runtime.tasks import start_tasks
from tests.support.consortium import get_key
from tests.support.replica_harness import ReplicaHarness
from tests.support.validator_cluster import run_scenario


async def connect_pools(stack, cluster, key_name, pool_count):
    """Return pools of member-03, each with its own connection to validator 0."""
    pools = [ConnectionPool(get_key("member-03", key_name)) for _ in range(pool_count)]
    for pool in pools:
        stack.push_async_callback(pool.close)
        await pool.connect(cluster.endpoints[0])
    return pools


async def commit_update(cluster):
    await cluster.request_commit(0, cluster.consortium.create_update(cluster.ledger.head, "member-01"))


def test_update_commits_before_a_backlog_of_queries_is_answered(tmp_path):
    async def scenario(cluster):
        request = requests.RunQuery(requests.ModelsQuery(0, requests.MAX_QUERY_ROUNDS), 0)
        async with AsyncExitStack() as stack:
            pools = await connect_pools(stack, cluster, "client", 4)
            queries = (pool.call(cluster.endpoints[0], request, list) for pool in pools for _ in range(500))
            async with start_tasks(*queries) as tasks:
                await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                await commit_update(cluster)
                assert sum(task.done() for task in tasks) < len(tasks) // 2

    run_scenario(tmp_path, scenario)


def test_update_commits_before_a_backlog_of_forged_votes_is_verified(tmp_path):
    async def scenario(cluster):
        endpoint, signature = cluster.endpoints[0], get_key("member-03", "validator").public_key + bytes(32)
        view = int((await cluster.get_status(0)).gauges["view"]) + 20

        def create_envelope():
            digests = (secrets.token_bytes(32) for _ in range(MAX_MESSAGES_PER_ENVELOPE))
            return encode(
                Envelope(tuple(Vote(VoteKind.NOTARIZE, 0, view, item, signature) for item in digests))
            )

        await cluster.stop(3)
        async with AsyncExitStack() as stack:
            pools = await connect_pools(stack, cluster, "validator", 64)
            for pool in pools:
                for _ in range(200):
                    pool.notify(endpoint, create_envelope())
            # A connection's messages keep their order, so each reply follows that connection's votes.
            replies = (pool.call(endpoint, requests.GetStatus(), requests.Status) for pool in pools)
            async with start_tasks(*replies) as tasks:
                await commit_update(cluster)
                assert sum(task.done() for task in tasks) < len(tasks) // 2

    run_scenario(tmp_path, scenario)


def test_call_answers_one_sync_request_and_the_senders_take_turns():
    harness = ReplicaHarness()
    request = SyncRequest(0, 0, 0, ())
    events = [MessageReceived(key, request) for key in harness.keys[1:]]
    recipients = [
        [
            effect.recipients
            for effect in harness.replica.handle_events(events, harness.now_ms)
            if isinstance(effect, Send) and isinstance(effect.message, SyncResponse)
        ]
        for _ in range(6)
    ]
    assert recipients == 2 * [[(key,)] for key in harness.keys[1:]]


def test_waiting_sync_requests_are_answered_without_a_further_event():
    harness = ReplicaHarness()
    harness.handle_events(*(MessageReceived(key, SyncRequest(0, 0, 0, ())) for key in harness.keys[1:]))
    assert [send.recipients for send in harness.get_sends(SyncResponse)] == [
        (key,) for key in harness.keys[1:]
    ]


def test_validator_refuses_an_envelope_with_several_batches_of_records(tmp_path):
    """Duplicates use no quota, so only the size of an envelope bounds the checks of one turn."""

    async def scenario(cluster):
        message = PendingRecords(0, cluster.ledger.head.block.records)
        async with AsyncExitStack() as stack:
            (pool,) = await connect_pools(stack, cluster, "validator", 1)
            await pool.call(cluster.endpoints[0], Envelope((message,)), None)
            with pytest.raises(InvalidInputError, match="expected 1"):
                await pool.call(cluster.endpoints[0], Envelope((message, message)), None)

    run_scenario(tmp_path, scenario)
