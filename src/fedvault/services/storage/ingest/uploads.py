"""Receiving shards: admission before the body arrives, and a receipt once it is durable."""

import asyncio
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from typing import TypeAlias

from fedvault.errors import FedvaultError, InvalidInputError, RefusedError, UnavailableError
from fedvault.formats.blobs import Blob, Receipt, ReceiptClaim
from fedvault.formats.config import Identity
from fedvault.formats.encoding import Tag
from fedvault.formats.model_requests import PullModelShard
from fedvault.formats.requests import ShardListing, StoreShard
from fedvault.formats.round_ids import describe_task
from fedvault.formats.statements import SignedStatement
from fedvault.formats.storage_requests import StoreRepairedShard, get_upload_claim
from fedvault.ledger.access import authorization
from fedvault.ledger.heads import Head
from fedvault.services.access_log import check_log
from fedvault.services.storage.access import STATE_WAIT_SECONDS
from fedvault.services.storage.assignments import get_position
from fedvault.services.storage.cache import LruCache
from fedvault.services.storage.ingest.shard_drafts import ShardImage
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.quota import Purpose
from fedvault.services.storage.repair.move_admission import MoveAdmission
from fedvault.services.storage.shard_files import ShardKey
from fedvault.shards.errors import ShardHashError, describe_blob
from fedvault.shards.file_layout import compute_file_size
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import VerifiedTable, verify_table

# The limit applies to each purpose, so that a member's repairs never hold up its update. Its four nodes
# repair 12 blobs.
MAX_UPLOADS_PER_MEMBER = 12
# The count is for the open round. A further upload gets `no_capacity`.
MAX_UNCERTIFIED_SHARDS_PER_MEMBER = 4
# The quota is in units of the largest possible shard file.
MAX_UNCOMMITTED_SHARDS_PER_MEMBER = 256
MODEL_WAIT_SECONDS = 10.0
COLLECTION_DELAY_SECONDS = 5.0
RELOCATION_CHECK_SECONDS = 600.0
# The memory of each table of recent uploads, which is enough for 1,024.
MAX_RECENT_UPLOAD_BYTES = 2**22

UploadRequest: TypeAlias = StoreShard | PullModelShard | StoreRepairedShard


@dataclass(frozen=True, slots=True)
class Admission:
    """An upload's part of the limits of `account` and of the node's quota."""

    account: str
    claim: ReceiptClaim
    key: ShardKey
    purpose: Purpose


def get_claim(request: UploadRequest) -> tuple[ReceiptClaim, Purpose]:
    """Return what the receipt for `request` states, and the purpose whose quota the upload uses."""
    if not isinstance(request, PullModelShard):
        return get_upload_claim(request), "update" if isinstance(request, StoreShard) else "repair"
    if (model := request.table.attested.manifest.model) is None:
        raise InvalidInputError("the manifest names no model")
    return ReceiptClaim(model.blob, request.shard_index, 0), "model"


def _get_account(peer: Identity, purpose: Purpose, task: str) -> str:
    """Return the name under which the limits count an upload. All of a member's keys share it."""
    return f"{peer.organization} ({purpose}{'' if purpose == 'repair' else describe_task(task)})"


class Uploads:
    def __init__(self, node: NodeContext) -> None:
        self._node, self._replica = node, node.replica
        self._move_admission = MoveAdmission(node)
        # The uploads in progress, by the id of the body buffer, which the server passes back.
        self._uploads: dict[int, tuple[Admission, ShardImage]] = {}
        # The recent uploads that have started, and the large shards that this process has made durable.
        self._started = LruCache[ReceiptClaim, bool](MAX_RECENT_UPLOAD_BYTES)
        self._stored = LruCache[ReceiptClaim, bool](MAX_RECENT_UPLOAD_BYTES)
        self._upload_counts: Counter[str] = Counter()
        self._writing: dict[ShardKey, asyncio.Event] = {}
        # Called with the claim of each shard that has become durable, whichever request has delivered it.
        self.on_stored: Callable[[ReceiptClaim], None] = lambda claim: None
        node.follower.listeners.append(lambda blocks: node.cache.evict_unused(node.replica.state))

    def _get_task(self, name: str) -> Head:
        if (head := self._replica.find_any_task(name)) is None:
            raise RefusedError(f"the node knows no task {name!r}", "not_found")
        if head.state.is_finished:
            raise RefusedError(f"the task {name!r} is finished", "round_closed")
        return head

    def _check_statement(self, peer: Identity, signed: SignedStatement) -> None:
        replica, statement = self._replica, signed.statement
        if (peer.role, peer.organization) != ("member", statement.member):
            raise RefusedError(f"{peer.name} may not upload an update of {statement.member!r}")
        head = self._get_task(statement.task)
        authorization.check_sender(replica.genesis, head.config, signed)
        authorization.check_statement(replica.genesis, head.state.round, head.round_config, statement)
        if (statement.member, statement.fingerprint) in replica.erased_fingerprints:
            raise RefusedError(f"update {statement.fingerprint.hex()} is a replay: it was erased", "replay")

    def select_fingerprint(self, request: UploadRequest) -> bytes | None:
        """Return the fingerprint for the file's header. Release 0.2 would treat that file as damaged."""
        replica = self._replica
        if isinstance(request, StoreShard) and replica.genesis.allows_erasure and replica.config.version > 2:
            return request.authorization.statement.fingerprint
        return None

    def _check_manifest(self, peer: Identity, request: PullModelShard) -> None:
        """The threshold includes a correct aggregator, so the node need not have seen the close itself."""
        replica, attested, permit = self._replica, request.table.attested, request.permit
        manifest, head = attested.manifest, self._get_task(attested.manifest.task)
        value = (manifest.round_id, request.shard_index, self._node.key.public_key)
        if (peer.role, peer.organization) != (
            "aggregator",
            permit.member,
        ) or not authorization.is_signed_by_aggregator(
            replica.genesis, head.config, permit.member, Tag.SHARD_PERMIT, value, permit.signature
        ):
            raise RefusedError(f"{peer.name} may not upload a model")
        authorization.check_aggregator_signatures(
            replica.genesis, head.config, Tag.ATTESTATION, manifest, attested.attestations
        )
        if manifest.round_number != head.state.round.number:
            authorization.check_round_closed(head.state.round, manifest.round_number)

    def find_refusal(self, peer: Identity, request: UploadRequest, key: ShardKey) -> FedvaultError | None:
        try:
            match request:
                case StoreShard(signed):
                    self._check_statement(peer, signed)
                case PullModelShard():
                    self._check_manifest(peer, request)
        except FedvaultError as error:
            is_repeated = self._replica.is_assigned(get_position(get_claim(request)[0].blob.header), key)
            return None if is_repeated and error.code == "round_closed" else error
        if (blob := get_claim(request)[0].blob) in self._replica.erased_blobs:
            return RefusedError(f"a proposal has erased {describe_blob(blob.header)}", "erased")
        if (state := self._replica.config.nodes[self._node.node_id].state) != "active":
            return UnavailableError(f"the node is {state}, and takes no new shards")
        return None

    def _check_sender_limit(self, account: str, key: ShardKey, size: int, purpose: Purpose) -> None:
        if self._upload_counts[account] >= MAX_UPLOADS_PER_MEMBER:
            raise UnavailableError(f"{account} already has {MAX_UPLOADS_PER_MEMBER} uploads in progress")
        if purpose == "model":
            return
        first_round = key.round_id if purpose == "update" else 0
        sizes = dict(self._node.database.list_sender_shards(account, first_round)) | {key: size}
        if (
            len(sizes) > MAX_UNCERTIFIED_SHARDS_PER_MEMBER
            if purpose == "update"
            else sum(sizes.values())
            > MAX_UNCOMMITTED_SHARDS_PER_MEMBER * self._node.quota.compute_max_file_bytes(purpose)
        ):
            message = f"{account} already has {len(sizes) - 1} shards here that the ledger has not assigned"
            raise UnavailableError(message, "no_capacity")

    def find_full_account(self, peer: Identity, request: UploadRequest) -> str | None:
        """Return the account of `peer` if its limits refuse `request`."""
        claim, purpose = get_claim(request)
        key = ShardKey.from_blob(claim.blob, claim.shard_index, claim.generation)
        account = _get_account(peer, purpose, key.task)
        try:
            self._check_sender_limit(account, key, compute_file_size(claim.blob.header), purpose)
        except UnavailableError:
            return account
        return None

    async def authorize(self, peer: Identity, request: UploadRequest) -> VerifiedTable:
        """Return the request's hash table if `peer` may store that shard here, or raise FedvaultError."""
        node, (claim, _) = self._node, get_claim(request)
        key = ShardKey.from_blob(claim.blob, claim.shard_index, claim.generation)
        if claim.shard_index >= (shard_count := claim.blob.header.code.shard_count):
            raise InvalidInputError(
                f"got shard_index={claim.shard_index}, expected an index below {shard_count}"
            )
        check_log()
        if isinstance(request, StoreRepairedShard):
            await self._move_admission.check_move(peer, request)
        # Every refusal but round_closed may come from a replica that is a moment behind.
        if (refusal := self.find_refusal(peer, request, key)) and refusal.code != "round_closed":
            await node.follower.wait_until(
                lambda: (
                    (error := self.find_refusal(peer, request, key)) is None or error.code == "round_closed"
                ),
                STATE_WAIT_SECONDS,
            )
            refusal = self.find_refusal(peer, request, key)
        if refusal:
            raise refusal
        try:
            hashes = request.table.hashes if isinstance(request, PullModelShard) else request.table
            return verify_table(node.consortium_id, claim.blob, hashes)
        except ShardHashError as error:
            raise InvalidInputError(str(error)) from None

    def is_stored(self, claim: ReceiptClaim) -> bool:
        """Return whether this process has written or verified the shard, and its file still exists."""
        node, key = self._node, ShardKey.from_blob(claim.blob, claim.shard_index, claim.generation)
        if self._stored.get(claim):
            assignment = node.database.find_assignment(get_position(claim.blob.header))
            is_verified = not (assignment and assignment.is_damaged)
        else:
            is_verified = node.cache.get(claim.blob, claim.shard_index) is not None
        return is_verified and node.files.get_size(key) == compute_file_size(claim.blob.header)

    def record_stored(self, admission: Admission) -> None:
        self._stored.put(admission.claim, True, 0)
        self.on_stored(admission.claim)

    def list_shards(self, peer: Identity, blob: Blob, epoch: int | None) -> ShardListing:
        """List the index of each shard of `blob` whose file is durable, and not known to be damaged."""
        node, header = self._node, blob.header
        if not (peer.role == "aggregator" if header.is_model else peer.organization == header.member):
            raise RefusedError(f"{peer.name} is not the sender of {describe_blob(header)}")
        keys = [ShardKey.from_blob(blob, index, 0) for index in range(header.code.shard_count)]
        assignment = node.database.find_assignment(get_position(header))
        if assignment and assignment.entry.blob == blob:
            keys = [] if assignment.is_damaged else [assignment.key]
        size = compute_file_size(header)
        indexes = tuple(
            key.shard_index for key in keys if key not in self._writing and node.files.get_size(key) == size
        )
        purpose: Purpose = "model" if header.is_model else "update"
        started = (key for key in keys if self._started.get(ReceiptClaim(blob, key.shard_index, 0)))
        partial_indexes = tuple(key.shard_index for key in started if key.shard_index not in indexes)
        has_reservation = any(key in node.incoming for key in keys)
        # An upload empties the trash if it needs the space.
        is_full = not (
            indexes or has_reservation or node.quota.trash_bytes or node.quota.has_capacity(size, purpose)
        )
        proof = None if epoch is None else node.ledger.verifier.find_epoch_proof(epoch)
        return ShardListing(indexes, is_full, proof, partial_indexes)

    async def reserve_space(self, peer: Identity, request: UploadRequest) -> Admission:
        """Count the authorized `request` until `release_admission`, or raise FedvaultError."""
        node, (claim, purpose) = self._node, get_claim(request)
        blob, key = claim.blob, ShardKey.from_blob(claim.blob, claim.shard_index, claim.generation)
        size = compute_file_size(blob.header)
        if purpose != "repair":
            node.pacer.record_round_traffic(blob.header.length)
        if key not in node.incoming and node.files.get_size(key) is None:
            await node.quota.check_capacity(size, purpose)
        account = _get_account(peer, purpose, key.task)
        self._check_sender_limit(account, key, size, purpose)
        if not self._replica.is_assigned(get_position(blob.header), key):
            delay = RELOCATION_CHECK_SECONDS if purpose == "repair" else COLLECTION_DELAY_SECONDS
            node.database.add_unassigned(key, size, account, time.monotonic() + delay)
        if purpose == "model" and key not in node.incoming:
            # Readers are waiting for this round to end, so the node must learn of it at once.
            node.start_task(node.follower.wait_for_round_end(key.round_id, MODEL_WAIT_SECONDS))
        self._upload_counts[account] += 1
        self._started.put(claim, True, 0)
        node.incoming[key] += 1
        return Admission(account, claim, key, purpose)

    def expect_shard(self, admission: Admission) -> None:
        """Let the aggregators' reads wait for the shard of an update, until `release_readers`."""
        node, key = self._node, admission.key
        if admission.purpose == "update" and node.files.get_size(key) is None:
            node.cache.arriving.setdefault(
                (admission.claim.blob, key.shard_index), asyncio.get_running_loop().create_future()
            )

    def release_readers(self, admission: Admission) -> None:
        arrival = self._node.cache.arriving.pop((admission.claim.blob, admission.key.shard_index), None)
        if arrival and not arrival.done():
            arrival.set_result(None)

    def release_admission(self, admission: Admission) -> None:
        node, key = self._node, admission.key
        self._upload_counts[admission.account] -= 1
        node.incoming -= Counter([key])
        self.release_readers(admission)
        if admission.purpose != "repair":
            node.pacer.record_round_traffic(admission.claim.blob.header.length)
        if key not in node.incoming and node.files.get_size(key) is None:
            node.database.delete_unassigned(key)

    async def admit(self, peer: Identity, request: UploadRequest, length: int) -> memoryview:
        """Return the buffer for the shard's `length` bytes, or raise FedvaultError."""
        claim, _ = get_claim(request)
        if length != (shard_bytes := Geometry(claim.blob.header).shard_bytes):
            raise InvalidInputError(
                f"got shard_index={claim.shard_index} with {length} bytes, expected {shard_bytes} bytes"
            )
        table = await self.authorize(peer, request)
        admission = await self.reserve_space(peer, request)
        try:
            image = self._node.files.create_image(table, claim.shard_index, self.select_fingerprint(request))
        except BaseException:
            self.release_admission(admission)
            raise
        self._uploads[id(image.data)] = admission, image
        self.expect_shard(admission)
        return image.data

    def end_upload(self, body: memoryview) -> None:
        self.release_admission(self._uploads.pop(id(body))[0])

    async def renew_receipt(self, peer: Identity, request: StoreShard) -> Receipt:
        """Store the shard again from this node's own file, which an earlier process may not have synced."""
        node, (claim, _) = self._node, get_claim(request)
        key, geometry = ShardKey.from_blob(claim.blob, claim.shard_index, 0), Geometry(claim.blob.header)
        await self.authorize(peer, request)
        # The sender may have lost its connection between the shard's last byte and the receipt.
        while key in self._writing:
            await self._writing[key].wait()
        if node.files.get_size(key) is None:
            raise InvalidInputError("the request has no shard as its body")
        body = await self.admit(peer, request, geometry.shard_bytes)
        try:
            body[:] = (await asyncio.to_thread(node.files.read, claim.blob, key, geometry.stripes)).data
        except BaseException:
            self.end_upload(body)
            raise
        return await self.store(body)

    async def store(self, body: memoryview) -> Receipt:
        """Store the filled buffer from `admit`. Concurrent uploads of one shard share one write."""
        if id(body) not in self._uploads:
            raise InvalidInputError("the request has no shard as its body")
        node, (upload, image) = self._node, self._uploads[id(body)]
        key = upload.key
        arrival = node.cache.arriving.get((image.blob, key.shard_index))
        if arrival and not arrival.done():
            arrival.set_result(image)
        try:
            while key in self._writing:
                await self._writing[key].wait()
            if not self.is_stored(upload.claim):
                self._writing[key] = asyncio.Event()
                try:
                    shard = await node.write_shard(image, key.generation)
                except ShardHashError as error:
                    raise InvalidInputError(str(error)) from None
                finally:
                    self._writing.pop(key).set()
                if shard and upload.purpose != "repair":
                    node.cache.put(shard)
            self.on_stored(upload.claim)
            if upload.purpose == "update" and self._upload_counts.total() == 1:
                # The model's shard may come next, and every trainer would wait for its page faults.
                size = len(image.contents)
                asyncio.get_running_loop().run_in_executor(None, node.files.buffers.preallocate_buffer, size)
            return node.sign_receipt(upload.claim)
        finally:
            self.end_upload(body)
