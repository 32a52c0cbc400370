"""Downloads that continue from the file of an earlier one, into memory and into a large file."""

import asyncio
import os
import random
import stat

import pytest

from fedvault.errors import UnavailableError
from fedvault.formats.blobs import SEGMENT_ELEMENTS, BlobHeader, Code, PayloadShape
from fedvault.remote import payload_drafts, shard_reader
from fedvault.remote.payload_drafts import PayloadDraft
from fedvault.remote.shard_reader import BlobSource, ShardReader, get_endpoints
from fedvault.remote.transfers import Transfers
from fedvault.runtime import spools
from fedvault.runtime.buffers import BufferPool
from fedvault.shards.fingerprints import compute_fingerprint
from fedvault.shards.geometry import Geometry
from tests.cluster.harness import wait_until
from tests.support.consortium import create_genesis
from tests.support.encoded_blobs import encode_blob
from tests.support.pools import UnmeasuredPool

GENESIS, SHAPE = create_genesis(4), PayloadShape(100, 8 * SEGMENT_ELEMENTS, 2)
PAYLOADS = [random.Random(seed).randbytes(SHAPE.length) for seed in range(2)]


@pytest.fixture(autouse=True)
def read_single_stripes(monkeypatch):
    monkeypatch.setattr(shard_reader, "MAX_WINDOW_BYTES", 1)
    monkeypatch.setattr(shard_reader, "WINDOWS_IN_FLIGHT", 1)


@pytest.fixture(params=["small", "large"])
def prefix(request, monkeypatch, tmp_path):
    monkeypatch.setattr(payload_drafts, "SPILL_SECONDS", 0)
    if request.param == "large":
        monkeypatch.setattr(spools, "MAX_MEMORY_BYTES", 0)
    return tmp_path / "downloads" / "v1.0.model"


def fill_draft(draft, payload, stripe_count=SHAPE.slice_count):
    """Return the stripes that were read. The holders fail from `stripe_count` on."""
    header, stripes = BlobHeader(1, "member-00", SHAPE, Code(2, 1)), set()
    blob, table, shards = encode_blob(GENESIS.consortium_id, header, payload)

    async def call(endpoint, request, reply_type, *, into, **options):
        if request.include_table:
            return table
        if request.first_stripe >= stripe_count:
            raise UnavailableError("the holder is down")
        stripes.add(request.first_stripe)
        into[:] = Geometry(header).get_chunk(memoryview(shards[request.shard_index]), request.first_stripe)
        return b""

    reader = ShardReader(Transfers(UnmeasuredPool(call=call)), GENESIS.consortium_id)
    source = BlobSource(blob, get_endpoints(GENESIS.config, (0, 1, 2)))
    asyncio.run(reader.read_payload(source, compute_fingerprint(payload, SHAPE), draft, bytes(32)))
    return stripes


def interrupt_download(prefix):
    """Return the file, which has the first 5 slices of PAYLOADS[0]."""
    with pytest.raises(UnavailableError):
        fill_draft(draft := PayloadDraft(SHAPE.length, BufferPool(0), prefix), PAYLOADS[0], 5)
    draft.close(keeps_file=True, waits=True)
    (path,) = prefix.parent.iterdir()
    return path


def download_payload(prefix, payload):
    stripes = fill_draft(draft := PayloadDraft(SHAPE.length, BufferPool(0), prefix), payload)
    result = draft.get_payload()
    draft.close(keeps_file=False, waits=True)
    assert result == payload
    return stripes


def test_next_download_reads_only_the_missing_and_the_damaged_slices(prefix):
    path = interrupt_download(prefix)
    assert [stat.S_IMODE(item.stat().st_mode) for item in (path.parent, path)] == [0o700, 0o600]
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes(8), SHAPE.locate_slice(2)[0].start)
    assert download_payload(prefix, PAYLOADS[0]) == {2, 5, 6, 7}
    assert not list(prefix.parent.iterdir())


def test_file_of_another_payload_is_replaced(prefix):
    interrupt_download(prefix)
    assert len(download_payload(prefix, PAYLOADS[1])) == SHAPE.slice_count
    assert not list(prefix.parent.iterdir())


def test_concurrent_downloads_share_no_file(prefix):
    interrupt_download(prefix)
    first = PayloadDraft(SHAPE.length, BufferPool(0), prefix)
    download_payload(prefix, PAYLOADS[1])
    assert fill_draft(first, PAYLOADS[0]) == {5, 6, 7}
    assert first.get_payload() == PAYLOADS[0]
    first.close(keeps_file=False, waits=True)


def test_download_needs_no_writable_directory(prefix):
    prefix.parent.touch()
    download_payload(prefix, PAYLOADS[0])


def test_fast_download_into_memory_writes_no_file(tmp_path, monkeypatch):
    monkeypatch.setattr(payload_drafts, "SPILL_SECONDS", 600)
    fill_draft(
        draft := PayloadDraft(SHAPE.length, BufferPool(0), tmp_path / "downloads" / "model"), PAYLOADS[0]
    )
    draft.close(keeps_file=False, waits=True)
    assert not list(tmp_path.iterdir())


def test_download_whose_first_slices_arrive_late_and_together_has_a_file(tmp_path, monkeypatch):
    read_stripes = ShardReader.read_stripes

    async def read_slowly(*arguments):
        await asyncio.sleep(2 * payload_drafts.SPILL_SECONDS)
        return await read_stripes(*arguments)

    monkeypatch.setattr(ShardReader, "read_stripes", read_slowly)
    monkeypatch.setattr(payload_drafts, "SPILL_SECONDS", 0.1)
    with pytest.raises(UnavailableError):
        fill_draft(draft := PayloadDraft(SHAPE.length, BufferPool(0), tmp_path / "model"), PAYLOADS[0], 1)
    # A killed process does not close its draft.
    wait_until(lambda: any(PAYLOADS[0][200:1200] in path.read_bytes() for path in tmp_path.iterdir()), 30)
    draft.close(keeps_file=False, waits=True)


def test_change_of_a_large_payload_leaves_its_file_intact(tmp_path, monkeypatch):
    monkeypatch.setattr(spools, "MAX_MEMORY_BYTES", 0)
    fill_draft(draft := PayloadDraft(SHAPE.length, BufferPool(0), tmp_path / "model"), PAYLOADS[0])
    assert draft.move_file(tmp_path / "copy")
    draft.get_payload()[:] = PAYLOADS[1]
    draft.close(keeps_file=False)
    assert (tmp_path / "copy").read_bytes() == PAYLOADS[0]
