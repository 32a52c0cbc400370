import asyncio
from types import SimpleNamespace

import pytest
from blake3 import blake3

from fedvault.errors import FedvaultError
from fedvault.formats.blobs import BlobHeader, Code, PayloadShape
from fedvault.formats.state import BlobEntry
from fedvault.remote.transfers import Transfers
from fedvault.runtime.buffers import BufferPool
from fedvault.services.storage.assignments import Assignment
from fedvault.services.storage.pacer import Pacer
from fedvault.services.storage.rebuilder import Rebuilder
from fedvault.services.storage.shard_files import ShardFiles
from fedvault.shards.errors import InvalidBlobError
from fedvault.shards.geometry import Geometry
from tests.support.consortium import create_genesis
from tests.support.encoded_blobs import encode_blob

GENESIS = create_genesis(4)
STRIPES = range(4)
pytestmark = pytest.mark.parametrize(
    "size", [30_000, PayloadShape(96, 100_000, 2)], ids=["version 1", "slices"]
)


def rebuild_own_shard(directory, size, wrong_indexes, wrong_stripe):
    """Rebuild shard 3 from holders that flip a bit in one stripe of the shards at `wrong_indexes`."""
    header = BlobHeader(1, "member-00", size, Code(2, 2, 4096))
    blob, table, shards = encode_blob(GENESIS.consortium_id, header, blake3().digest(header.length))
    geometry = Geometry(header)
    assert geometry.stripes == STRIPES

    async def call(endpoint, request, response_type, into, timeout):
        shard = bytearray(shards[request.shard_index])
        shard[wrong_stripe * geometry.chunk_bytes] ^= request.shard_index in wrong_indexes
        into[:] = shard[request.first_stripe * geometry.chunk_bytes :][: len(into)]
        return table if request.include_table else b""

    pool = SimpleNamespace(call=call, get_round_trip=lambda endpoint: 0.0)
    node = SimpleNamespace(
        pool=pool,
        downloads=Transfers(pool),
        consortium_id=GENESIS.consortium_id,
        files=ShardFiles(directory, GENESIS.consortium_id, BufferPool(0)),
        database=SimpleNamespace(find_assignment=lambda position: None),
        replica=SimpleNamespace(config=GENESIS.config),
        key=SimpleNamespace(public_key=b""),
        pacer=Pacer(),
        window_buffers=BufferPool(0),
    )
    assignment = Assignment(BlobEntry(0, bytes(32), blob, (0, 2, 4, 6), (0,) * 4), 3, True, 1)
    return asyncio.run(Rebuilder(node).obtain_shards(assignment, [3]))[3].data, shards[3]


@pytest.mark.parametrize("wrong_stripe", STRIPES)
def test_wrong_source_is_replaced(tmp_path, size, wrong_stripe):
    rebuilt, expected = rebuild_own_shard(tmp_path, size, {0}, wrong_stripe)
    assert rebuilt == expected


@pytest.mark.parametrize("wrong_stripe", STRIPES)
def test_too_many_wrong_sources_do_not_mark_the_blob_invalid(tmp_path, size, wrong_stripe):
    with pytest.raises(FedvaultError) as caught:
        rebuild_own_shard(tmp_path, size, {0, 1}, wrong_stripe)
    assert not isinstance(caught.value, InvalidBlobError)
