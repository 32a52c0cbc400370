"""Shards that are too large for one request: their uploads in pieces, their reads and their repair."""

import pytest

from fedvault.formats.blobs import Receipt, ReceiptClaim
from fedvault.formats.requests import ListShards, ReadShard, ShardListing, StoreShard
from fedvault.formats.storage_requests import MAX_SHARD_BODY_BYTES, StoreShardPiece
from fedvault.ledger.access.authorization import check_receipt
from fedvault.network.pool import ConnectionPool
from fedvault.remote.shard_uploads import upload_shard
from fedvault.runtime.loop import run_event_loop
from fedvault.services.storage.ingest.uploads import MAX_UNCERTIFIED_SHARDS_PER_MEMBER
from fedvault.shards.geometry import Geometry
from tests.cluster.harness import wait_until, write_sliced_layout
from tests.support.crafted_blobs import NODE, SENDER, EncodedBlob, call_node, get_error_code, list_round_files
from tests.support.storage import (
    get_endpoint,
    get_gauge,
    get_owner,
    list_shard_files,
    load_key,
    locate_shards,
    set_node_states,
    wait_for_full_redundancy,
)

CALLER = SENDER, "client"


@pytest.fixture
def cluster(create_cluster, tmp_path):
    """A payload has 35 MB, and two data shards."""
    return create_cluster(layout=write_sliced_layout(tmp_path, 266), aggregation={"privacy": "plaintext"})


class LargeUpdate(EncodedBlob):
    def __init__(self, cluster, **options):
        super().__init__(cluster, **options)
        self.geometry = Geometry(self.blob.header)
        assert self.geometry.shard_bytes > MAX_SHARD_BODY_BYTES

    def open_upload(self, index=0):
        """Return the first missing stripe."""
        request = StoreShard(self.sign_statement(), index, self.table)
        return call_node(self.cluster, CALLER, request, bytes).index(1)

    def send_piece(self, stripes, index=0, body=None, caller=CALLER):
        size = self.geometry.chunk_bytes
        body = self.shards[index][stripes.start * size : stripes.stop * size] if body is None else body
        request = StoreShardPiece(ReceiptClaim(self.blob, index, 0), stripes.start)
        return call_node(self.cluster, caller, request, Receipt | None, body=body)

    def upload_rest(self):
        """Return the receipt, and the count of the bytes sent."""
        lengths = []

        async def read_range(start, end):
            lengths.append(end - start)
            return self.shards[0][start:end]

        async def upload():
            pool = ConnectionPool(load_key(self.cluster, *CALLER))
            try:
                request = StoreShard(self.sign_statement(), 0, self.table)
                return await upload_shard(pool, get_endpoint(self.cluster, NODE), request, read_range)
            finally:
                await pool.close()

        return run_event_loop(upload()), sum(lengths)


def list_temporary_files(cluster, names=(NODE,)):
    return [path for name in names for path in cluster.get_data_directory(name).glob("shards/*/*.tmp")]


def test_partial_upload_is_no_shard_until_its_sender_continues_it(cluster):
    cluster.get_client().get_model()
    update, used_bytes = LargeUpdate(cluster), get_gauge(cluster, NODE, "used_bytes")
    stripes, chunk = update.geometry.stripes, update.shards[1][: update.geometry.chunk_bytes]
    assert get_error_code(update.store) == "invalid_input"
    assert get_error_code(update.send_piece, stripes[:1]) == "not_found"
    assert update.open_upload() == 0
    assert update.send_piece(stripes[:50]) is None
    assert update.send_piece(stripes[-1:]) is None
    assert get_error_code(update.send_piece, stripes[50:51], body=chunk) == "invalid_input"
    assert get_error_code(update.send_piece, stripes[50:51], body=chunk[:-1]) == "invalid_input"
    assert get_error_code(update.send_piece, range(len(stripes), 999), body=chunk) == "invalid_input"
    assert get_error_code(update.send_piece, stripes[50:51], caller=("member-01", "client")) == "not_found"

    assert update.open_upload() == 50
    assert get_gauge(cluster, NODE, "used_bytes") > used_bytes + update.geometry.shard_bytes
    listing = call_node(cluster, CALLER, ListShards(update.blob), ShardListing)
    assert (listing.indexes, listing.partial_indexes) == ((), (0,))
    read = ReadShard(update.blob, 0, 0, 1, False)
    output = memoryview(bytearray(len(chunk)))
    assert get_error_code(call_node, cluster, CALLER, read, bytes, into=output) == "not_found"

    receipt, byte_count = update.upload_rest()
    assert byte_count == len(stripes[50:-1]) * update.geometry.chunk_bytes
    check_receipt(update.consortium_id, cluster.genesis.config, ReceiptClaim(update.blob, 0, 0), receipt)
    call_node(cluster, CALLER, read, bytes, into=output)
    assert output == update.shards[0][: len(output)]
    whole_read = ReadShard(update.blob, 0, 0, len(stripes), False)
    assert get_error_code(update.read, CALLER, whole_read) == "invalid_input"

    cluster.restart(NODE)
    assert update.upload_rest()[1] == 0
    cluster.kill(NODE)
    with list_round_files(cluster)[0].open("r+b") as file:
        file.seek(update.geometry.shard_bytes // 2)
        file.write(bytes(64))
    cluster.start(NODE)
    assert update.upload_rest()[1] == update.geometry.shard_bytes


def test_abandoned_pieces_give_way_and_end_with_their_process_and_their_round(cluster):
    update = LargeUpdate(cluster)
    update.open_upload()
    cluster.restart(NODE)
    wait_until(lambda: not list_temporary_files(cluster))
    for index in range(MAX_UNCERTIFIED_SHARDS_PER_MEMBER + 1):
        assert update.open_upload(index) == 0
        update.send_piece(range(1), index)
    assert len(list_temporary_files(cluster)) == MAX_UNCERTIFIED_SHARDS_PER_MEMBER
    assert get_error_code(update.send_piece, range(1)) == "not_found"
    model = cluster.run_round()
    assert len(model.manifest.inputs) == len(cluster.members)
    wait_until(lambda: not list_temporary_files(cluster, cluster.list_names("storage")))
    assert get_error_code(update.open_upload, 1) == "round_closed"


def test_large_shards_are_restored_copied_and_rebuilt(cluster):
    cluster.get_client().get_model()
    names = locate_shards(cluster, 0)
    # A scrub checks only assigned shards. The node may lag the ledger, or have a hedged pull's spare copy.
    wait_until(lambda: get_gauge(cluster, names[0], "unassigned_shard_count") == 0)
    (path,) = (item for item in list_shard_files(cluster, names[0]) if item.match("0-*-0-0.shard"))
    expected = path.read_bytes()
    path.write_bytes(expected[:-100_000] + bytes(100_000))
    (result,) = cluster.run_cli("storage", "scrub", "--node", names[0], home=get_owner(names[0]))["nodes"]
    assert result["checked_count"] == 1 and path.read_bytes() == expected

    set_node_states(cluster, names[1:2], "draining")
    wait_until(lambda: not list_shard_files(cluster, names[1]))
    cluster.wipe(names[-1])
    set_node_states(cluster, names[-1:], "lost")
    wait_for_full_redundancy(cluster)
    assert cluster.get_client().get_model(0).fingerprint == cluster.genesis.model_fingerprint.hex()
    wait_until(lambda: not list_temporary_files(cluster, cluster.list_names("storage")))
