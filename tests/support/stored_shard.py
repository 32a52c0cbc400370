"""One shard on the disk of a storage node in the test's process."""

import asyncio
from unittest import mock

from fedvault.formats.blobs import BlobHeader, Code, PayloadShape
from fedvault.formats.requests import ReadShard
from fedvault.formats.state import BlobEntry
from fedvault.services.storage.assignments import Assignment
from fedvault.services.storage.reads import Reads
from fedvault.shards.hashes import verify_table
from tests.support.encoded_blobs import encode_blob
from tests.support.storage_node import create_node

SENDER = "member-00"


class StoredShard:
    """A node in CURRENT_ROUND that has shard 0 of one blob of two stripes on its disk."""

    def __init__(self, directory, round_number=1, member=SENDER):
        self.node = node = create_node(directory)
        header = BlobHeader(round_number, member, PayloadShape(0, 40_000, 4), Code(2, 1))
        self.blob, self.table, (self.data, *_) = encode_blob(node.consortium_id, header, bytes(header.length))
        image = node.files.create_image(verify_table(node.consortium_id, self.blob, self.table), 0)
        image.data[:] = self.data
        self.shard, self.reads = node.files.write(image, 0), Reads(node)
        self.reads.freshness.wait_until_recent = mock.AsyncMock(return_value=True)
        assignment = Assignment(BlobEntry(0, bytes(32), self.blob, (0, 2, 4), (0,) * 3), 0, False, None)
        node.database.put_assignment(assignment)
        self.path = node.files.get_path(assignment.key)

    def flip_bit(self, offset):
        contents = bytearray(self.path.read_bytes())
        contents[offset] ^= 1
        self.path.write_bytes(contents)

    def read(self, role="auditor"):
        peer = next(peer for peer in self.node.genesis.config.identities.values() if peer.role == role)
        reply = asyncio.run(self.reads.read_shard(peer, ReadShard(self.blob, 0, 0, 2, False)))
        if reply.on_sent:
            reply.on_sent()
        assert reply.body == self.data
