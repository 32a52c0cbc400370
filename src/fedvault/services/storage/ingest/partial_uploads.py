"""Receiving large shards in pieces. A sender continues after the pieces that the node has verified."""

import asyncio
from collections import Counter
from dataclasses import dataclass, field
from functools import partial
from typing import TypeAlias

from fedvault.errors import FedvaultError, InvalidInputError, RefusedError, UnavailableError
from fedvault.formats.blobs import Blob, Receipt, ReceiptClaim
from fedvault.formats.config import Identity
from fedvault.formats.storage_requests import MAX_SHARD_BODY_BYTES, StoreShardPiece
from fedvault.runtime.tasks import ConditionWaiters, wait_uninterrupted
from fedvault.services.storage.assignments import get_position
from fedvault.services.storage.ingest.shard_drafts import TemporaryShard
from fedvault.services.storage.ingest.uploads import Admission, UploadRequest, Uploads, get_claim
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.shard_files import UnusableShardError
from fedvault.shards.errors import ShardHashError, describe_blob
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import verify_shard

# The bodies of one organization's pieces. A session that the node has not yet seen end can hold some.
MAX_PIECE_BYTES_PER_ORGANIZATION = 8 * MAX_SHARD_BODY_BYTES
# For a repair or an assigned shard, whose request no block refuses. Other pieces stay until their round ends.
IDLE_UPLOAD_SECONDS = 600.0
# An aggregator's read waits this long for its chunks, which a forwarder may still be sending.
CHUNK_WAIT_SECONDS = 5.0

_UploadId: TypeAlias = tuple[str, str, ReceiptClaim]


def _get_upload_id(peer: Identity, claim: ReceiptClaim) -> _UploadId:
    """All aggregators' requests share a pull, whose bytes the node fetches itself."""
    return peer.role, "" if peer.role == "aggregator" else peer.organization, claim


@dataclass(slots=True, eq=False)
class PartialUpload:
    """A shard of which the node has some pieces. It counts toward every quota with its whole size."""

    peer: Identity
    request: UploadRequest
    admission: Admission
    file: TemporaryShard
    # Held during each write, so that the upload never ends beside one.
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    has_ended: bool = False
    # Notified after each write, and at the end.
    progress: ConditionWaiters = field(default_factory=ConditionWaiters)
    timer: asyncio.TimerHandle | None = None

    @property
    def upload_id(self) -> _UploadId:
        return _get_upload_id(self.peer, self.admission.claim)


class PartialUploads:
    """The uploads whose chunks are in temporary files. No listing or receipt counts those as shards.

    Only aggregators read them, so that a round's reads overlap its slow uploads (journal/2542).
    One ends once any request has stored its shard, with the block after which its request would be refused,
    or when its sender needs the quota for another upload. The inventory deletes an earlier process's files.
    """

    def __init__(self, node: NodeContext, uploads: Uploads) -> None:
        self._node, self._uploads = node, uploads
        self._partial_uploads: dict[_UploadId, PartialUpload] = {}
        # By the id of the body buffer, which the server passes back: the upload, the stripes and the sender.
        self._pieces: dict[int, tuple[PartialUpload, range, str]] = {}
        self._piece_bytes: Counter[str] = Counter()
        node.follower.listeners.append(lambda blocks: self._discard_refused_uploads())
        uploads.on_stored = self._discard_uploads_of_claim

    def _discard_uploads_of_claim(self, claim: ReceiptClaim) -> None:
        for upload in [item for item in self._partial_uploads.values() if item.admission.claim == claim]:
            self.discard_upload(upload)

    def _discard_refused_uploads(self) -> None:
        for upload in list(self._partial_uploads.values()):
            if self._uploads.find_refusal(upload.peer, upload.request, upload.admission.key):
                self.discard_upload(upload)
            elif upload.timer is None:
                self._restart_timer(upload)

    def _end_upload(self, upload: PartialUpload) -> None:
        upload.has_ended = True
        upload.progress.notify()
        if upload.timer:
            upload.timer.cancel()
        if self._partial_uploads.get(upload.upload_id) is upload:
            del self._partial_uploads[upload.upload_id]

    def discard_upload(self, upload: PartialUpload) -> None:
        async def delete_file() -> None:
            async with upload.lock:
                self._uploads.release_admission(upload.admission)
                await asyncio.to_thread(upload.file.discard)

        if not upload.has_ended:
            self._end_upload(upload)
            self._node.start_task(delete_file())

    def _restart_timer(self, upload: PartialUpload) -> None:
        if upload.timer:
            upload.timer.cancel()
        admission = upload.admission
        is_assigned = self._node.replica.is_assigned(get_position(admission.claim.blob.header), admission.key)
        if (admission.purpose == "repair" or is_assigned) and not upload.has_ended:
            loop = asyncio.get_running_loop()
            upload.timer = loop.call_later(IDLE_UPLOAD_SECONDS, self.discard_upload, upload)

    async def _evict_idle_uploads(self, peer: Identity, request: UploadRequest) -> None:
        """Abandoned uploads must not lock their sender out, so the oldest give way to a new one."""
        while account := self._uploads.find_full_account(peer, request):
            active = {upload for upload, _, _ in self._pieces.values()}
            idle = (item for item in self._partial_uploads.values() if item not in active)
            oldest = next((item for item in idle if item.admission.account == account), None)
            if oldest is None or oldest.admission.purpose == "model" or oldest.lock.locked():
                return
            self._end_upload(oldest)
            self._uploads.release_admission(oldest.admission)
            await asyncio.to_thread(oldest.file.discard)

    async def _confirm_file(self, admission: Admission) -> bool:
        """Return whether the node has the intact shard, which it syncs: an earlier process may not have."""
        node, key, blob = self._node, admission.key, admission.claim.blob
        if node.files.get_size(key) is None:
            return False
        if not self._uploads.is_stored(admission.claim):
            try:
                await node.verify_file(blob, key)
            except UnusableShardError:
                return False
            await node.run_write(partial(node.files.sync_file, key))
            self._uploads.record_stored(admission)
        return True

    async def open_upload(self, peer: Identity, request: UploadRequest) -> PartialUpload | Receipt:
        """Return the upload that `peer` continues or starts, or the receipt if the node has the shard."""
        node, uploads, (claim, _) = self._node, self._uploads, get_claim(request)
        upload_id, table = _get_upload_id(peer, claim), await uploads.authorize(peer, request)
        if upload := self._partial_uploads.get(upload_id):
            return upload
        await self._evict_idle_uploads(peer, request)
        admission = await uploads.reserve_space(peer, request)
        try:
            if await self._confirm_file(admission):
                return node.sign_receipt(claim)
            fingerprint = uploads.select_fingerprint(request)
            file = await asyncio.to_thread(node.files.create_temporary, table, claim.shard_index, fingerprint)
            # Another request may have stored the shard meanwhile, when there was no upload to end.
            if await self._confirm_file(admission):
                await asyncio.to_thread(file.discard)
                return node.sign_receipt(claim)
            if upload_id not in self._partial_uploads:
                self._partial_uploads[upload_id] = PartialUpload(peer, request, admission, file)
                self._restart_timer(self._partial_uploads[upload_id])
            return self._partial_uploads[upload_id]
        finally:
            if (upload := self._partial_uploads.get(upload_id)) is None or upload.admission is not admission:
                uploads.release_admission(admission)

    async def answer_request(self, peer: Identity, request: UploadRequest) -> Receipt | bytes:
        if isinstance(upload := await self.open_upload(peer, request), Receipt):
            return upload
        return await self.get_progress(upload)

    async def get_progress(self, upload: PartialUpload) -> Receipt | bytes:
        """Return which stripes are missing, or the receipt. The last piece may have outlived its call."""
        async with upload.lock:
            if upload.file.missing_stripes:
                return bytes(
                    map(upload.file.missing_stripes.__contains__, Geometry(upload.file.blob.header).stripes)
                )
        return self._sign_receipt(upload)

    async def wait_for_chunks(self, blob: Blob, shard_index: int, stripes: range) -> TemporaryShard | None:
        """Return the file of an update's open upload once it has `stripes`. It may end at any time."""
        upload = self._partial_uploads.get(("member", blob.header.member, ReceiptClaim(blob, shard_index, 0)))
        if upload is None:
            return None
        is_ready = await upload.progress.wait_until(
            lambda: upload.has_ended or upload.file.missing_stripes.isdisjoint(stripes), CHUNK_WAIT_SECONDS
        )
        return upload.file if is_ready and not upload.has_ended else None

    def _sign_receipt(self, upload: PartialUpload) -> Receipt:
        if not self._uploads.is_stored(upload.admission.claim):
            raise RefusedError(
                f"the upload of {describe_blob(upload.file.blob.header)} has ended", "not_found"
            )
        return self._node.sign_receipt(upload.admission.claim)

    async def _write_chunks(self, upload: PartialUpload, stripes: range, data: memoryview) -> None:
        node, file, admission = self._node, upload.file, upload.admission

        def write() -> None:
            node.files.write_chunks(file, verify_shard(file.table, file.shard_index, stripes, data))

        async with upload.lock:
            if upload.has_ended:
                return
            await node.run_write(write)
            upload.progress.notify()
            self._restart_timer(upload)
            if file.missing_stripes:
                return
            self._uploads.expect_shard(admission)
            try:
                await node.write_shard(file, admission.key.generation)
                self._uploads.record_stored(admission)
            finally:
                self.discard_upload(upload)

    async def store_chunks(self, upload: PartialUpload, stripes: range, data: memoryview) -> Receipt | None:
        """Verify and keep `data`. Return the receipt once the whole shard is durable; raise FedvaultError."""

        async def write_chunks() -> FedvaultError | None:
            try:
                await self._write_chunks(upload, stripes, data)
            except ShardHashError as error:
                return InvalidInputError(str(error))
            except FedvaultError as error:
                return error
            return None

        # A lost connection cancels the call, and must not cost the shard whose last piece it has delivered.
        await wait_uninterrupted(write := asyncio.ensure_future(write_chunks()))
        if error := write.result():
            raise error
        return self._sign_receipt(upload) if upload.has_ended else None

    def admit_piece(self, peer: Identity, request: StoreShardPiece, length: int) -> memoryview:
        """Return the buffer for the piece, until `store_piece` or `release_piece`."""
        header, organization = request.claim.blob.header, peer.organization
        upload = self._partial_uploads.get((peer.role, organization, request.claim))
        if upload is None and peer.role == "storage":
            # A forwarder needs no permission, because only the chunks of the sender's table are kept.
            upload = self._partial_uploads.get(("member", header.member, request.claim))
        if upload is None:
            raise RefusedError(f"{peer.name} has no open upload of {describe_blob(header)}", "not_found")
        geometry = Geometry(header)
        stripes = range(request.first_stripe, request.first_stripe + length // geometry.chunk_bytes)
        if length % geometry.chunk_bytes or not geometry.is_valid_range(stripes):
            raise InvalidInputError(f"{length} bytes are no chunks from first_stripe={request.first_stripe}")
        if self._piece_bytes[organization] + length > MAX_PIECE_BYTES_PER_ORGANIZATION:
            raise UnavailableError(f"{organization} already sends {self._piece_bytes[organization]} bytes")
        if upload.admission.purpose != "repair":
            self._node.pacer.record_round_traffic(header.length)
        if stripes.stop == geometry.stripe_count:
            self._uploads.expect_shard(upload.admission)
        body = self._node.files.buffers.allocate(length)
        self._pieces[id(body)] = upload, stripes, organization
        self._piece_bytes[organization] += length
        return body

    def release_piece(self, body: memoryview) -> None:
        upload, _, organization = self._pieces.pop(id(body))
        self._piece_bytes[organization] -= len(body)
        if all(other is not upload for other, _, _ in self._pieces.values()):
            self._uploads.release_readers(upload.admission)

    async def store_piece(self, body: memoryview) -> Receipt | None:
        if id(body) not in self._pieces:
            raise InvalidInputError("the request has no chunks as its body")
        try:
            return await self.store_chunks(*self._pieces[id(body)][:2], body)
        finally:
            self.release_piece(body)
