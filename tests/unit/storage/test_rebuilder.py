import asyncio
from types import SimpleNamespace

import pytest
from blake3 import blake3

from fedvault.errors import FedvaultError
from fedvault.formats.blobs import Blob, BlobHeader, Code
from fedvault.formats.state import BlobEntry
from fedvault.runtime.buffers import BufferPool
from fedvault.services.storage.assignments import Assignment
from fedvault.services.storage.pacer import Pacer
from fedvault.services.storage.rebuilder import Rebuilder
from fedvault.services.storage.shard_files import ShardFiles
from fedvault.shards.codec import encode_stripes
from fedvault.shards.errors import InvalidBlobError
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import compute_shard_root
from tests.support.consortium import create_genesis

GENESIS = create_genesis(4)
HEADER = BlobHeader(1, "member-00", 30_000, Code(2, 2, 4096))
GEOMETRY = Geometry(HEADER)
SHARDS = [memoryview(bytearray(GEOMETRY.shard_bytes)) for _ in range(4)]
PAYLOAD = blake3().digest(HEADER.length)
TABLE = encode_stripes(GENESIS.consortium_id, HEADER, bytes(32), PAYLOAD, GEOMETRY.stripes, SHARDS)
BLOB = Blob(HEADER, compute_shard_root(GENESIS.consortium_id, HEADER, TABLE))


def rebuild_own_shard(directory, wrong_indexes, wrong_stripe):
    """Rebuild shard 3 from holders that flip a bit in one stripe of the shards at `wrong_indexes`."""

    async def call(endpoint, request, response_type, into, timeout):
        shard = bytearray(SHARDS[request.shard_index])
        shard[wrong_stripe * GEOMETRY.chunk_bytes] ^= request.shard_index in wrong_indexes
        into[:] = shard[request.first_stripe * GEOMETRY.chunk_bytes :][: len(into)]
        return TABLE if request.include_table else b""

    node = SimpleNamespace(
        pool=SimpleNamespace(call=call),
        consortium_id=GENESIS.consortium_id,
        files=ShardFiles(directory, GENESIS.consortium_id, BufferPool(0)),
        database=SimpleNamespace(find_assignment=lambda position: None),
        replica=SimpleNamespace(config=GENESIS.config),
        key=SimpleNamespace(public_key=b""),
        pacer=Pacer(),
        window_buffers=BufferPool(0),
    )
    assignment = Assignment(BlobEntry(0, bytes(32), BLOB, (0, 2, 4, 6), (0,) * 4), 3, True, 1)
    return asyncio.run(Rebuilder(node).obtain_shards(assignment, [3]))[3].data


@pytest.mark.parametrize("wrong_stripe", GEOMETRY.stripes)
def test_wrong_source_is_replaced(tmp_path, wrong_stripe):
    assert rebuild_own_shard(tmp_path, {0}, wrong_stripe) == SHARDS[3]


@pytest.mark.parametrize("wrong_stripe", GEOMETRY.stripes)
def test_too_many_wrong_sources_do_not_mark_the_blob_invalid(tmp_path, wrong_stripe):
    with pytest.raises(FedvaultError) as caught:
        rebuild_own_shard(tmp_path, {0, 1}, wrong_stripe)
    assert not isinstance(caught.value, InvalidBlobError)
