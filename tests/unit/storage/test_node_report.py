import asyncio

import pytest

from fedvault.errors import UnavailableError
from fedvault.formats.signatures import SigningKey
from fedvault.formats.storage_requests import GetNodeReport
from fedvault.network.server import Call
from fedvault.runtime.buffers import BufferPool
from fedvault.services.storage import server
from fedvault.services.storage.assignments import AssignmentDatabase
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.replica import LedgerReplica
from fedvault.services.storage.shard_files import ShardFiles
from tests.support.consortium import create_genesis


def test_report_needs_the_height_but_not_the_whole_inventory(tmp_path, monkeypatch):
    monkeypatch.setattr(server, "REPORT_WAIT_SECONDS", 0.01)
    genesis = create_genesis(4)

    async def request_report(min_height):
        """The node's background tasks never start, so its inventory never completes."""
        files = ShardFiles(tmp_path, genesis.consortium_id, BufferPool(0))
        name = genesis.config.nodes[0].name
        replica = LedgerReplica(genesis, name, AssignmentDatabase(":memory:"), files.get_size)
        node = NodeContext("member-00", SigningKey(bytes(32)), replica, files, lambda step: step.close())
        storage, peer_key = server.StorageServer(node), genesis.config.validator_keys[0]
        storage.start_serving()
        return await storage.server.handler(Call(peer_key, GetNodeReport(min_height)))

    assert asyncio.run(request_report(0)).damaged_count == 0
    with pytest.raises(UnavailableError, match="recovering"):
        asyncio.run(request_report(1))
