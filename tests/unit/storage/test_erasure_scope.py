"""An erasure affects one blob. The ledger cannot check a shard root, so another blob may claim the same."""

import asyncio
from contextlib import suppress
from unittest import mock

import pytest
from msgspec.structs import replace

from fedvault.errors import RefusedError, UnavailableError
from fedvault.formats.governance import EraseUpdate
from fedvault.formats.requests import ReadShard
from fedvault.formats.signatures import SigningKey
from fedvault.ledger.proofs import AcceptedBlock
from fedvault.runtime.buffers import BufferPool
from fedvault.services.storage.assignments import AssignmentDatabase
from fedvault.services.storage.maintenance.collector import Collector
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.reads import Reads
from fedvault.services.storage.replica import LedgerReplica
from fedvault.services.storage.shard_files import ShardFiles, ShardKey
from fedvault.shards.hashes import verify_table
from tests.support.consortium import Consortium
from tests.support.encoded_blobs import encode_blob
from tests.support.governance import commit_changes

HONEST, LIAR = "member-00", "member-01"


class SharedRoot:
    """A holder of shard 0 of the update of HONEST, in a round in which LIAR has certified the same root."""

    def __init__(self, directory):
        self.consortium = consortium = Consortium()
        consortium.genesis = genesis = replace(consortium.genesis, allows_erasure=True)
        consortium.consortium_id = genesis.consortium_id
        self.ledger = ledger = consortium.create_ledger()
        statements = [consortium.create_update(ledger.head, name).signed.statement for name in (HONEST, LIAR)]
        header = statements[0].blob.header
        self.blob, table, (self.data, *_) = encode_blob(genesis.consortium_id, header, bytes(header.length))
        self.updates = {
            item.member: consortium.create_update_record(
                ledger.head, replace(item, blob=replace(item.blob, shard_root=self.blob.shard_root))
            )
            for item in statements
        }
        consortium.commit(ledger, *self.updates.values(), consortium.create_close(ledger.head))
        consortium.commit(ledger, consortium.create_model(ledger.head))
        self.files = files = ShardFiles(directory, genesis.consortium_id, BufferPool(0))
        image = files.create_image(verify_table(genesis.consortium_id, self.blob, table), 0)
        image.data[:] = self.data
        # The second file is a copy whose move has not committed.
        self.keys = [ShardKey.from_blob(self.blob, 0, generation) for generation in range(2)]
        for key in self.keys:
            files.write(image, key.generation)

    def erase_update(self, member):
        """Return the holder, restarted after it has applied the erasure."""
        genesis, ledger, database = self.consortium.genesis, self.ledger, AssignmentDatabase(":memory:")
        statement = self.updates[member].signed.statement
        commit_changes(self.consortium, ledger, EraseUpdate(statement.blob, statement.fingerprint))
        name = genesis.config.nodes[self.updates[HONEST].receipts[0].node_id].name
        blocks = map(ledger.read_block, range(1, ledger.head.header.height + 1))
        LedgerReplica(genesis, name, database, self.files.get_size).apply_blocks(
            [AcceptedBlock(block.header, block.records) for block in blocks]
        )
        database.add_unassigned(self.keys[1], 1, None, 0)
        replica = LedgerReplica(genesis, name, database, self.files.get_size)
        return NodeContext(HONEST, SigningKey(bytes(32)), replica, self.files, lambda step: step.close())

    def read_shard(self, node):
        peer = next(peer for peer in node.genesis.config.identities.values() if peer.role == "auditor")
        return asyncio.run(Reads(node).read_shard(peer, ReadShard(self.blob, 0, 0, 1, False))).body

    def collect_garbage(self, node):
        """Return which files remain while the validators are down, so that only an erasure deletes one."""
        node.fetch_entry = mock.AsyncMock(side_effect=UnavailableError("no validator answers"))
        with suppress(UnavailableError):
            asyncio.run(Collector(node).collect_garbage())
        return [self.files.get_size(key) is not None for key in self.keys]


def test_erasure_spares_another_blob_with_the_same_shard_root(tmp_path):
    scenario = SharedRoot(tmp_path)
    node = scenario.erase_update(LIAR)
    assert scenario.collect_garbage(node) == [True, True]
    assert scenario.read_shard(node) == scenario.data


def test_erasure_deletes_every_file_of_its_blob(tmp_path):
    scenario = SharedRoot(tmp_path)
    node = scenario.erase_update(HONEST)
    with pytest.raises(RefusedError, match="erased"):
        scenario.read_shard(node)
    assert scenario.collect_garbage(node) == [False, False]


def test_files_that_cannot_be_deleted_delay_the_erasure_of_no_other(tmp_path):
    """A directory has each blocked name, so `unlink` fails also for root."""
    scenario = SharedRoot(tmp_path)
    files, keys = (
        scenario.files,
        [ShardKey.from_blob(scenario.blob, 0, generation) for generation in range(2, 6)],
    )
    blocked, *copies = (files.trash_directory / key.file_name for key in keys)
    for path in (blocked, files.get_path(keys[0])):
        path.mkdir()
    for path in copies:
        path.touch()
    node = scenario.erase_update(HONEST)
    node.database.add_unassigned(keys[0], 1, None, -1)
    collector = Collector(node)
    with pytest.raises(OSError, match="still has 1 files"):
        asyncio.run(collector.collect_garbage())
    asyncio.run(collector.collect_garbage())
    assert list(map(files.get_size, scenario.keys)) == [None, None]
    copies[0].touch()
    files.purge_trash(0)
    assert list(files.trash_directory.iterdir()) == [blocked]
