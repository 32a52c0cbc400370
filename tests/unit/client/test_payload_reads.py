"""A client's read of a whole payload: with a shape that a liar chose, and over connections that fail."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

import pytest

from fedvault.client.downloads import blob_reads
from fedvault.client.results import Update
from fedvault.client.submitting import upgraded_updates
from fedvault.errors import InvalidInputError, UnavailableError
from fedvault.formats.blobs import SEGMENT_ELEMENTS, BlobHeader, Code, PayloadShape
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.formats.state import BlobEntry
from fedvault.remote import shard_reader
from fedvault.remote.shard_reader import ShardReader
from fedvault.remote.transfers import Transfers
from fedvault.runtime.buffers import BufferPool
from fedvault.shards.errors import InvalidBlobError
from fedvault.shards.fingerprints import compute_fingerprint
from fedvault.shards.geometry import Geometry
from tests.support.consortium import create_genesis
from tests.support.encoded_blobs import encode_blob
from tests.support.pools import UnmeasuredPool
from tests.support.virtual_time import read_loop_time, run_in_virtual_time

GENESIS, MEMBER, HOLDERS = create_genesis(4), "member-00", (0, 1, 2)


def create_payload(shape):
    return bytes(index % 251 for index in range(shape.length))


def read_payload(monkeypatch, shape, max_stripes=1000):
    """In each attempt, the holders fail after `max_stripes` stripes."""
    header, payload = BlobHeader(1, MEMBER, shape, Code(2, 1)), create_payload(shape)
    blob, table, shards = encode_blob(GENESIS.consortium_id, header, payload)
    chunk_bytes, sent_stripes = Geometry(header).chunk_bytes, set()

    async def call(endpoint, request, reply_type, *, into, timeout, min_byte_rate):
        if request.include_table:
            return table
        stripes = range(request.first_stripe, request.first_stripe + request.stripe_count)
        if len(sent_stripes.union(stripes)) > max_stripes:
            await asyncio.sleep(1)
            raise UnavailableError("the holder is down")
        sent_stripes.update(stripes)
        into[:] = shards[request.shard_index][stripes.start * chunk_bytes : stripes.stop * chunk_bytes]
        return b""

    async def locate_blob(*arguments):
        sent_stripes.clear()
        return None, MagicMock(BlobEntry, holders=HOLDERS, is_erased=False, former_holders=(), generations=())

    async def read():
        transfers = Transfers(UnmeasuredPool(call=call), read_clock=read_loop_time)
        session = AsyncMock(
            update_reader=ShardReader(transfers, GENESIS.consortium_id), buffers=BufferPool(0)
        )
        session.ledger.head.config, session.home.name, session.check_client_key = (
            GENESIS.config,
            MEMBER,
            tuple,
        )
        session.keyring.wait_for_content_keys.return_value = [bytes(32)]
        async with asyncio.timeout(600):
            stored = MagicMock(blob=blob, fingerprint=compute_fingerprint(payload, shape))
            return await blob_reads.read_model_payload(session, stored, HOLDERS)

    monkeypatch.setattr(blob_reads, "locate_blob", locate_blob)
    monkeypatch.setattr(blob_reads, "connect_sources", AsyncMock())
    return run_in_virtual_time(read())[0]


@pytest.mark.parametrize("sizes", [(0, 0, 4), (0, 1, 2), (9, 0, 8), (1, 2 * SEGMENT_ELEMENTS + 1, 2)])
def test_update_of_any_shape_is_read_and_saved_but_has_no_tensors(monkeypatch, tmp_path, sizes):
    shape = PayloadShape(*sizes)
    payload = read_payload(monkeypatch, shape)
    update = Update(
        1, MEMBER, compute_fingerprint(payload, shape).hex(), 0, payload, GENESIS.spec, blob_size=shape
    )
    update.save(tmp_path / "update")
    assert (tmp_path / "update").read_bytes() == create_payload(shape)
    with pytest.raises(InvalidInputError, match="does not match the adapter spec"):
        _ = update.tensors


def test_retries_continue_a_read_that_no_attempt_can_finish(monkeypatch):
    shape = PayloadShape(100, 8 * SEGMENT_ELEMENTS, 2)
    monkeypatch.setattr(shard_reader, "MAX_WINDOW_BYTES", 5 * SEGMENT_ELEMENTS)
    assert read_payload(monkeypatch, shape, max_stripes=3) == create_payload(shape)


@pytest.mark.parametrize("outcome", [MagicMock(payload=bytes(9)), InvalidBlobError("no key opens it")])
def test_malformed_update_of_version_1_has_no_upgraded_copy(monkeypatch, outcome):
    session, head, entry = MagicMock(), MagicMock(), MagicMock()
    session.genesis.version, session.ledger.task = 1, DEFAULT_TASK
    head.state.round.number, entry.blob.header.size = 2, 9
    monkeypatch.setattr(upgraded_updates, "locate_blob", AsyncMock(return_value=(head, entry)))
    monkeypatch.setattr(upgraded_updates, "get_round_state", AsyncMock(return_value=MagicMock(parent=None)))
    monkeypatch.setattr(upgraded_updates, "fetch_update", AsyncMock(side_effect=[outcome]))
    assert asyncio.run(upgraded_updates.find_upgraded_copy(session, 1, MEMBER)) is None
