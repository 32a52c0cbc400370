"""A storage node's requests, and the background loops that run while it is ready."""

import asyncio
import logging
import sqlite3
import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress

from fedvault.errors import FedvaultError, InvalidInputError, RefusedError, UnavailableError
from fedvault.formats import storage_requests as storage
from fedvault.formats.config import Identity
from fedvault.formats.encoding import decode
from fedvault.formats.model_requests import ExpectModel, PullModelShard, ReadModelSlice
from fedvault.formats.requests import GetEpochProof, GetStatus, ListShards, ReadShard, Status, StoreShard
from fedvault.network.server import Call, Server
from fedvault.runtime.log_writer import is_log_failing
from fedvault.runtime.tasks import sleep_until_tick, wait_at_most
from fedvault.services.access_log import check_log
from fedvault.services.storage.adoption import DATA_LOSS_PROPERTY
from fedvault.services.storage.archive.checks import ArchiveChecks
from fedvault.services.storage.archive.mover import Mover
from fedvault.services.storage.database_file import is_corruption
from fedvault.services.storage.ingest.forwarder import Forwarder
from fedvault.services.storage.ingest.partial_uploads import PartialUploads
from fedvault.services.storage.ingest.uploads import Uploads
from fedvault.services.storage.maintenance.challenges import Challenger
from fedvault.services.storage.maintenance.collector import Collector
from fedvault.services.storage.maintenance.erased_uploads import UploadEraser
from fedvault.services.storage.maintenance.scrubber import Scrubber
from fedvault.services.storage.models.model_duties import ModelDuties
from fedvault.services.storage.models.model_pulls import ModelPulls
from fedvault.services.storage.models.relay import Relay
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.own_state import OwnStateController
from fedvault.services.storage.quota import MAX_BACKLOG_USAGE
from fedvault.services.storage.reads import Reads
from fedvault.services.storage.repair.repairer import Repairer
from fedvault.shards.geometry import Geometry

READY_WAIT_SECONDS = 1.0
REPORT_WAIT_SECONDS = 5.0
FAILURE_PAUSE_SECONDS = 2.0
MAX_LISTED_INVALID = 100
TRIM_INTERVAL_SECONDS = 3.0

logger = logging.getLogger(__name__)


async def repeat_step(step: Callable[[], Awaitable[None]]) -> None:
    """Run `step` forever. A full disk or an unavailable peer only pauses it."""
    while True:
        try:
            await step()
        except (FedvaultError, OSError) as error:
            logger.warning("%s failed and will be retried: %s", step.__name__, error)
            await asyncio.sleep(FAILURE_PAUSE_SECONDS)


async def _raise_error(error: Exception) -> None:
    raise error


def _identify_body(request: object) -> object:
    """A restarted client's statement can have other bytes for the same shard."""
    return storage.get_upload_claim(request) if isinstance(request, StoreShard) else request


def _is_sent_in_pieces(request: StoreShard | storage.StoreRepairedShard) -> bool:
    if isinstance(request, StoreShard) and request.opens_upload:
        return True
    return Geometry(storage.get_upload_claim(request).blob.header).shard_bytes > storage.MAX_SHARD_BODY_BYTES


class StorageServer:
    def __init__(self, node: NodeContext) -> None:
        self._node = node
        self._is_ready = asyncio.Event()
        self._uploads, self._relay = Uploads(node), Relay(node)
        self._partial_uploads, self._forwarder = PartialUploads(node, self._uploads), Forwarder(node)
        self._reads = Reads(node, self._partial_uploads)
        self._model_pulls = ModelPulls(node, self._uploads, self._partial_uploads)
        self._model_duties = ModelDuties(node, self._relay, self._model_pulls)
        self._repairer, self._challenger, self._collector = Repairer(node), Challenger(node), Collector(node)
        self._own_state = OwnStateController(node)
        self._scrubber = Scrubber(node, self._own_state)
        self.unverified_assignments = self._scrubber.unverified_assignments
        self.server = Server(
            node.key,
            self._handle_call,
            storage.StorageRequest,
            find_identity=lambda peer_key: node.replica.config.all_identities.get(peer_key),
            allocate_body=self._allocate_body,
            on_body_abandoned=self._release_body,
            identify_body=_identify_body,
        )

    def start_serving(self) -> None:
        """Call once the replica has caught up past a read barrier."""
        self._is_ready.set()
        self._node.follower.listeners.append(lambda blocks: self._node.pacer.observe_ledger())
        self._node.follower.listeners.append(lambda blocks: self._model_duties.observe_ledger())
        self._model_duties.observe_ledger()
        for step in (
            self._scrubber.run_inventory,
            self._scrubber.scrub_next_shard,
            self._scrubber.run_requested_scrub,
            self._repairer.update_queue,
            self._repairer.run_pass,
            self._repairer.jobs.relocator.commit_batch,
            self._collector.collect_garbage,
            self._collector.purge_trash,
            UploadEraser(self._node).erase_uploads,
            self._challenger.challenge_nodes,
            self._challenger.check_parity,
            self._own_state.update_state,
            self._trim_buffers,
            *self._list_archive_steps(),
        ):
            self._node.start_task(repeat_step(step))

    def _list_archive_steps(self) -> list[Callable[[], Awaitable[None]]]:
        if (archive := self._node.archive) is None:
            return []
        archive.index.limit_unlisted_records(self._node.replica.state.record_count)
        if not archive.is_attached:
            return []
        checks = ArchiveChecks(self._node, archive, lock := asyncio.Lock())
        return [checks.probe_bucket, checks.list_bucket, Mover(self._node, archive, lock).move_shards]

    async def _trim_buffers(self) -> None:
        counters = self._node.counters
        previous = counters["read_bytes"], counters["repaired_shards"]
        await sleep_until_tick(TRIM_INTERVAL_SECONDS)
        if (counters["read_bytes"], counters["repaired_shards"]) == previous:
            self._node.window_buffers.trim_idle_buffers(0)

    async def _identify_peer(self, peer_key: bytes, request: object) -> Identity:
        """A retired node may send only the requests of a move, which are checked against the blob's entry."""
        if not self._is_ready.is_set():
            await wait_at_most(self._is_ready.wait(), READY_WAIT_SECONDS)
            if not self._is_ready.is_set():
                raise UnavailableError("the storage node is recovering")
        config, is_move = (
            self._node.replica.config,
            isinstance(request, ReadShard | storage.StoreRepairedShard | storage.StoreShardPiece),
        )
        if (peer := (config.all_identities if is_move else config.identities).get(peer_key)) is None:
            raise RefusedError(f"public_key={peer_key.hex()} is not authorized")
        return peer

    @contextmanager
    def _forward_corruption(self) -> Iterator[None]:
        """Only the exception of a background task makes the node derive its database again."""
        try:
            yield
        except sqlite3.DatabaseError as error:
            if not is_corruption(error):
                raise
            self._node.start_task(_raise_error(error))
            raise UnavailableError("the storage node's database is corrupt") from error

    async def _allocate_body(self, peer_key: bytes, request: object, length: int) -> memoryview:
        if not isinstance(
            request,
            StoreShard | storage.StoreRepairedShard | storage.StoreShardPiece | storage.ForwardStripes,
        ):
            raise InvalidInputError(f"{type(request).__name__} takes no body")
        if length > storage.MAX_SHARD_BODY_BYTES:
            raise InvalidInputError(
                f"the body has {length} bytes, expected at most {storage.MAX_SHARD_BODY_BYTES}"
            )
        peer = await self._identify_peer(peer_key, request)
        if isinstance(request, storage.StoreShardPiece):
            return self._partial_uploads.admit_piece(peer, request, length)
        if isinstance(request, storage.ForwardStripes):
            return await self._forwarder.admit_stripes(peer, request, length)
        if isinstance(request, StoreShard):
            # The barrier ends during the upload, so the aggregators' reads do not wait for it.
            self._reads.freshness.start_barrier()
        with self._forward_corruption():
            return await self._uploads.admit(peer, request, length)

    def _release_body(self, peer_key: bytes, request: object, body: memoryview) -> None:
        if isinstance(request, storage.StoreShardPiece):
            self._partial_uploads.release_piece(body)
        elif isinstance(request, storage.ForwardStripes):
            self._forwarder.release_stripes(request, body)
        else:
            self._uploads.end_upload(body)

    def _handle_call(self, call: Call) -> object:
        # Every submission sends this request to every node, so it is answered without a task.
        if isinstance(call.request, GetEpochProof):
            return self._node.ledger.verifier.find_epoch_proof(call.request.epoch)
        return self._run_call(call)

    async def _run_call(self, call: Call) -> object:
        with self._forward_corruption():
            return await self._answer_call(call)

    async def _answer_call(self, call: Call) -> object:
        request: storage.StorageRequest = call.request
        assert not isinstance(request, GetEpochProof)
        if isinstance(request, GetStatus):
            return self._get_status(request.checks_disk)
        if isinstance(request, storage.StoreShardPiece):
            if (
                receipt := await self._partial_uploads.store_piece(call.body)
            ) and not request.claim.generation:
                self._reads.freshness.start_barrier()
            return receipt
        if isinstance(request, storage.ForwardStripes):
            return await self._forwarder.forward_stripes(request, call.body)
        if call.body:
            return await self._uploads.store(call.body)
        peer = await self._identify_peer(call.peer_key, request)
        match request:
            case StoreShard() | storage.StoreRepairedShard() if _is_sent_in_pieces(request):
                return await self._partial_uploads.answer_request(peer, request)
            case storage.StoreRepairedShard():
                raise InvalidInputError("the request has no shard as its body")
            case StoreShard():
                return await self._uploads.renew_receipt(peer, request)
            case ListShards(blob, epoch):
                return self._uploads.list_shards(peer, blob, epoch)
            case ReadShard():
                return await self._reads.read_shard(peer, request)
            case storage.ReadForRebuild():
                return await self._reads.read_shard(peer, request.request, request.report)
            case storage.RebuildShard():
                return await self._repairer.jobs.restorer.answer_request(peer, request)
            case ExpectModel():
                self._model_duties.expect_model(peer, request)
                return None
            case ReadModelSlice():
                return await self._relay.read_slice(peer, request)
            case PullModelShard():
                return await self._model_pulls.answer_request(peer, request)
            case storage.ChallengeShard():
                return await self._reads.answer_challenge(peer, request)
            case storage.ChallengeParity():
                return await self._reads.answer_parity_challenge(peer, request)
            case storage.GetNodeReport():
                return await self._create_report(request)
            case storage.RunScrub():
                return await self._scrubber.answer(peer, request)

    def _is_full(self) -> bool:
        quota = self._node.quota
        # An upload empties the trash if it needs that space.
        return not quota.has_capacity(quota.compute_max_file_bytes("update") - quota.trash_bytes, "update")

    def _get_status(self, checks_disk: bool) -> Status:
        node, replica = self._node, self._node.replica
        totals, (used_bytes, free_bytes) = node.database.get_totals(), node.quota.get_usage()
        gauges = {
            "shard_count": totals.assigned_count,
            "unassigned_shard_count": totals.unassigned_count,
            "damaged_shard_count": node.database.count_damaged(),
            "used_bytes": used_bytes,
            "free_bytes": free_bytes,
            "received_bytes_total": node.pool.count_received_bytes(),
            "cache_bytes": node.cache.byte_count,
            "repair_bytes_per_second": self._repairer.jobs.get_rate(),
            **{f"{name}_total": count for name, count in node.counters.items()},
        }
        if checks_disk and self._is_ready.is_set():
            gauges |= node.quota.get_room_gauges()
            if self._is_full():
                gauges["is_full"] = 1
            elif (
                node.archive
                and node.archive.can_move
                and node.quota.compute_usage_fraction() <= MAX_BACKLOG_USAGE
            ):
                gauges["is_archiving"] = 1
        if node.archive:
            gauges |= node.archive.get_gauges()
        if node.has_unwritable_shards:
            gauges["has_unwritable_shards"] = 1
        if node.has_stale_receipts:
            gauges["has_stale_receipts"] = 1
        if data_loss_time := node.database.get_property(DATA_LOSS_PROPERTY):
            gauges["seconds_since_data_loss"] = time.time() - decode(data_loss_time, float)
        return Status(
            "ready" if self._is_ready.is_set() and not is_log_failing() else "recovering",
            replica.header.height,
            replica.state.round.number,
            time.time(),
            gauges=gauges,
        )

    async def _create_report(self, request: storage.GetNodeReport) -> storage.NodeReport:
        check_log()
        node, database = self._node, self._node.database
        with suppress(TimeoutError):
            async with asyncio.timeout(REPORT_WAIT_SECONDS):
                await node.follower.wait_for_height(request.min_height, None)
                # A large store's first inventory outlasts the timeout, while the node already serves reads.
                await node.is_inventory_complete.wait()
        if node.replica.header.height < request.min_height:
            raise UnavailableError("the storage node is recovering")
        used_bytes, free_bytes = node.quota.get_usage()
        shard_count, damaged_count = database.get_totals().assigned_count, database.count_damaged()
        damaged = database.list_damaged(storage.MAX_LISTED_SHARDS)
        if node.archive and node.archive.outage:
            # No reader gets an archived shard during an outage, so all of them count as damaged.
            damaged_count = shard_count - node.archive.index.get_totals().local_count
            damaged += node.archive.index.list_archived_positions(storage.MAX_LISTED_SHARDS - len(damaged))
        return storage.NodeReport(
            shard_count=shard_count,
            used_bytes=used_bytes,
            free_bytes=free_bytes,
            is_full=self._is_full(),
            damaged_count=damaged_count,
            damaged=tuple(storage.BlobName(*item) for item in damaged),
            invalid=tuple(storage.BlobName(*item) for item in database.list_invalid(MAX_LISTED_INVALID)),
            repair_rate=self._repairer.jobs.get_rate(),
            suspected_nodes=tuple(self._challenger.suspects),
            unproven_nodes=tuple(self._challenger.find_unproven_shards()),
        )
