"""What the queries for a later epoch cost a submission, with real servers that are silent or lie."""

import asyncio
from contextlib import AsyncExitStack, asynccontextmanager
from types import SimpleNamespace
from unittest import mock

import pytest

from fedvault.errors import IntegrityError
from fedvault.formats.blocks import CommitProof, EpochProof, Header
from fedvault.formats.encoding import ZERO_DIGEST
from fedvault.formats.storage_requests import StorageRequest
from fedvault.network.client_connection import ClientConnection
from fedvault.network.pool import ConnectionPool
from fedvault.network.server import Server
from fedvault.remote.later_epochs import fetch_epoch_proofs
from fedvault.runtime.tasks import start_tasks
from tests.unit.network.support import CLIENT, CLIENT_KEY, SERVER_KEY, create_endpoint, run_async, wait_until

HEADER = Header(0, 0, 1, ZERO_DIGEST, 0, 0, ZERO_DIGEST, ZERO_DIGEST, ZERO_DIGEST)


def create_proof(trailer_count=0):
    return EpochProof(CommitProof(HEADER, None, (HEADER,) * trailer_count), (ZERO_DIGEST,) * 4)


@asynccontextmanager
async def start_members(handlers):
    """Yield a pool, and a config with a member for each list in `handlers`, and a node for each handler."""
    async with AsyncExitStack() as stack:
        members = {}
        for index, node_handlers in enumerate(handlers):
            members[index] = SimpleNamespace(storage_nodes=[])
            for handler in node_handlers:
                server = Server(SERVER_KEY, handler, StorageRequest, find_identity=lambda _: CLIENT)
                await server.start("127.0.0.1:0")
                stack.push_async_callback(server.close)
                members[index].storage_nodes.append(SimpleNamespace(endpoint=create_endpoint(server.address)))
        pool = ConnectionPool(CLIENT_KEY)
        stack.push_async_callback(pool.close)
        yield pool, SimpleNamespace(active_members=members, all_aggregators={})


@pytest.fixture
def connections(monkeypatch):
    """The client connections that have been created, and the number of open ones after each creation."""
    record, initialize = SimpleNamespace(created=[], open_counts=[]), ClientConnection.__init__

    def record_connection(connection, *arguments):
        initialize(connection, *arguments)
        record.created.append(connection)
        record.open_counts.append(sum(not item.is_closed for item in record.created))

    monkeypatch.setattr(ClientConnection, "__init__", record_connection)
    return record


@run_async
async def test_queries_open_few_connections_and_keep_none(connections):
    handler = mock.Mock(return_value=None)
    async with start_members([[handler] * 2] * 10) as (pool, config):
        endpoint = config.active_members[0].storage_nodes[0].endpoint
        await pool.connect(endpoint)
        await fetch_epoch_proofs(pool, config, mock.Mock(epoch=0))
        assert handler.call_count >= 20 and max(connections.open_counts) == 1 + 4
        assert [item for item in connections.created if not item.is_closed] == connections.created[:1]


@run_async
async def test_silent_members_do_not_keep_the_connections_from_another_member(connections):
    verifier = mock.Mock(epoch=0)
    handlers = [[lambda _: asyncio.Event().wait()]] * 5 + [[lambda _: create_proof()]]
    async with start_members(handlers) as (pool, config):
        async with start_tasks(fetch_epoch_proofs(pool, config, verifier)):
            await wait_until(lambda: verifier.advance_epochs.called)
        assert max(connections.open_counts) == 4 and all(item.is_closed for item in connections.created)


@pytest.mark.parametrize(("trailer_count", "expected_verification_count"), [(500, 1), (5000, 0)])
@run_async
async def test_invalid_or_oversized_proof_ends_the_queries_to_its_member(
    trailer_count, expected_verification_count
):
    verifier, second_handler = mock.Mock(epoch=0), mock.Mock(return_value=None)
    verifier.advance_epochs.side_effect = IntegrityError("the finalization is invalid")
    async with start_members([[lambda _: create_proof(trailer_count), second_handler]]) as (pool, config):
        await fetch_epoch_proofs(pool, config, verifier)
    assert (verifier.advance_epochs.call_count, second_handler.call_count) == (expected_verification_count, 0)
