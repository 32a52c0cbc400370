"""An aggregator's reads of a shard of which the node has only some pieces."""

import asyncio
import threading
from unittest import mock

import pytest

from fedvault.errors import RefusedError
from fedvault.formats.blobs import BlobHeader, Code, PayloadShape, Receipt
from fedvault.formats.config import Identity
from fedvault.formats.requests import ReadShard, StoreShard
from fedvault.runtime.tasks import start_background_task
from fedvault.services.read_limits import MAX_READS_PER_PERIOD
from fedvault.services.storage.ingest import partial_uploads
from fedvault.services.storage.ingest.uploads import Uploads
from fedvault.services.storage.reads import Reads
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import verify_table
from tests.support.encoded_blobs import encode_blob
from tests.support.storage_node import CURRENT_ROUND, create_node
from tests.unit.network.support import run_async

SENDER = "member-00"


class OpenUpload:
    """Shard 0 of an update with two stripes."""

    def __init__(self, directory):
        self.node = node = create_node(directory)
        node.start_task = start_background_task
        header = BlobHeader(CURRENT_ROUND, SENDER, PayloadShape(0, 40_000, 4), Code(2, 1))
        self.blob, self.table, (data, *_) = encode_blob(node.consortium_id, header, bytes(header.length))
        self.chunks, uploads = Geometry(header).split_chunks(memoryview(data)), Uploads(node)
        uploads.authorize = mock.AsyncMock(
            return_value=verify_table(node.consortium_id, self.blob, self.table)
        )
        self._whole_uploads, self._data = uploads, data
        self.uploads = partial_uploads.PartialUploads(node, uploads)
        self.reads = Reads(node, self.uploads)
        self.reads.freshness.wait_until_recent = mock.AsyncMock(return_value=True)

    def _get_peer(self, role):
        return next(item for item in self.node.genesis.config.identities.values() if item.role == role)

    def _create_request(self, opens_upload):
        authorization = mock.Mock(statement=mock.Mock(blob=self.blob, fingerprint=bytes(32)))
        return StoreShard(authorization, 0, self.table, opens_upload=opens_upload)

    async def open_upload(self):
        self.upload = await self.uploads.open_upload(self._get_peer("member"), self._create_request(True))
        return self

    async def store_whole_shard(self):
        request = self._create_request(False)
        body = await self._whole_uploads.admit(self._get_peer("member"), request, len(self._data))
        body[:] = self._data
        return await self._whole_uploads.store(body)

    async def store_chunk(self, stripe):
        return await self.uploads.store_chunks(self.upload, range(stripe, stripe + 1), self.chunks[stripe])

    async def read_chunk(self, stripe, role="aggregator"):
        reply = await self.reads.read_shard(self._get_peer(role), ReadShard(self.blob, 0, stripe, 1, True))
        if reply.on_sent:
            reply.on_sent()
        assert reply.value == self.table
        return reply.body


@run_async
async def test_read_waits_for_its_own_chunks_and_not_for_the_shard(tmp_path):
    upload = await OpenUpload(tmp_path).open_upload()
    first, second = (asyncio.create_task(upload.read_chunk(stripe)) for stripe in (0, 1))
    assert await upload.store_chunk(1) is None
    assert await second == upload.chunks[1] and not first.done()
    assert await upload.store_chunk(0)
    assert await first == upload.chunks[0]


@pytest.mark.parametrize("cause", ["auditor", "missing_chunk", "discarded", "read_limit"])
@run_async
async def test_refused_reads(monkeypatch, tmp_path, cause):
    monkeypatch.setattr(partial_uploads, "CHUNK_WAIT_SECONDS", 0.01)
    upload = await OpenUpload(tmp_path).open_upload()
    await upload.store_chunk(1)
    if cause == "discarded":
        upload.uploads.discard_upload(upload.upload)
    for _ in range(2 * MAX_READS_PER_PERIOD if cause == "read_limit" else 0):
        assert await upload.read_chunk(1) == upload.chunks[1]
    with pytest.raises(RefusedError, match="has no shard"):
        await upload.read_chunk(cause != "missing_chunk", "auditor" if cause == "auditor" else "aggregator")


@run_async
async def test_open_upload_is_refused_to_an_aggregator_that_the_task_lacks(tmp_path):
    upload = await OpenUpload(tmp_path).open_upload()
    await upload.store_chunk(1)
    peer = Identity("aggregator", "member-09-aggregator", "member-09")
    with pytest.raises(RefusedError, match="may not read"):
        await upload.reads.read_shard(peer, ReadShard(upload.blob, 0, 1, 1, True))


async def wait_for_release(upload):
    async with asyncio.timeout(30):
        while upload.node.incoming or upload.upload.file.path.exists():
            await asyncio.sleep(0.01)


@run_async
async def test_whole_shard_ends_the_open_upload_and_its_waiting_reads(monkeypatch, tmp_path):
    monkeypatch.setattr(partial_uploads, "CHUNK_WAIT_SECONDS", 3600)
    upload = await OpenUpload(tmp_path).open_upload()
    read = asyncio.create_task(upload.read_chunk(0))
    await upload.store_chunk(1)
    assert await upload.store_whole_shard() and upload.upload.has_ended
    assert await read == await upload.read_chunk(0) == upload.chunks[0]
    await wait_for_release(upload)


@run_async
async def test_opening_concurrent_with_the_whole_shard_returns_the_receipt(tmp_path):
    upload, has_started, is_stored = OpenUpload(tmp_path), threading.Event(), threading.Event()
    create_temporary, files = upload.node.files.create_temporary, []

    def create_after_store(*arguments):
        has_started.set()
        is_stored.wait(30)
        files.append(create_temporary(*arguments))
        return files[0]

    upload.node.files.create_temporary = create_after_store
    opening = asyncio.create_task(upload.open_upload())
    await asyncio.to_thread(has_started.wait, 30)
    await upload.store_whole_shard()
    is_stored.set()
    assert isinstance((await opening).upload, Receipt)
    assert not upload.node.incoming and not files[0].path.exists()


@pytest.mark.parametrize("is_assigned", [False, True])
@run_async
async def test_idle_upload_expires_only_if_no_round_end_would_refuse_it(monkeypatch, tmp_path, is_assigned):
    monkeypatch.setattr(partial_uploads, "IDLE_UPLOAD_SECONDS", 0)
    monkeypatch.setattr(Uploads, "find_refusal", lambda *arguments: None)
    upload = await OpenUpload(tmp_path).open_upload()
    with mock.patch.object(upload.node.replica, "is_assigned", return_value=is_assigned):
        for listener in upload.node.follower.listeners:
            listener([])
    await asyncio.sleep(0.01)
    assert upload.upload.has_ended == is_assigned
