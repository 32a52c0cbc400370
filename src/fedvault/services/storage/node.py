"""What the parts of a storage node share."""

import asyncio
import logging
import sys
from collections import Counter
from collections.abc import AsyncIterator, Callable, Coroutine, Sequence
from contextlib import asynccontextmanager
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

from fedvault.errors import DurabilityError, UnavailableError
from fedvault.formats.blobs import MODEL_MEMBER, Blob, Receipt, ReceiptClaim
from fedvault.formats.encoding import Tag
from fedvault.formats.requests import BlobQuery
from fedvault.formats.signatures import SigningKey
from fedvault.formats.state import BlobEntry
from fedvault.formats.storage_requests import ChallengeAnswer, ChallengeShard
from fedvault.network.pool import ConnectionPool
from fedvault.remote.ledger_client import Head, LedgerClient
from fedvault.remote.node_probes import create_challenge_hasher
from fedvault.remote.transfers import Transfers
from fedvault.runtime.buffers import BufferPool
from fedvault.runtime.loop import stop_process
from fedvault.runtime.tasks import run_with_timeout, wait_uninterrupted
from fedvault.services.storage.archive.shard_archive import ShardArchive
from fedvault.services.storage.assignments import Assignment, Position, get_position
from fedvault.services.storage.cache import ShardCache
from fedvault.services.storage.follower import LedgerFollower
from fedvault.services.storage.ingest.shard_drafts import ShardDraft, ShardImage
from fedvault.services.storage.pacer import Pacer
from fedvault.services.storage.quota import DiskQuota
from fedvault.services.storage.replica import LedgerReplica
from fedvault.services.storage.shard_files import (
    DamagedShardError,
    ShardFiles,
    ShardKey,
    ShardSource,
    UnusableShardError,
)
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import VerifiedShard, VerifiedTable
from fedvault.transfers.link_limit import TrafficClass
from fedvault.transfers.peer_health import PeerHealth

T = TypeVar("T")

QUERY_TIMEOUT_SECONDS = 30.0
# The idle buffers suffice for six repairs' windows of ten sources, and the replies to other repairers.
MAX_IDLE_WINDOW_BYTES = 140 * 2**20
READ_WINDOW_BYTES = 2**23

logger = logging.getLogger(__name__)


class NodeContext:
    """The state that the parts of a storage node share.

    `start_task` runs a coroutine until the node stops; an exception from it stops the node.
    """

    def __init__(
        self,
        organization: str,
        key: SigningKey,
        replica: LedgerReplica,
        files: ShardFiles,
        start_task: Callable[[Coroutine[Any, Any, Any]], object],
        load_keys: Callable[[], Sequence[SigningKey]] = tuple,
        bootstrap_path: Path | None = None,
        memory_share: int = sys.maxsize,
        archive: ShardArchive | None = None,
    ) -> None:
        self.organization, self.key, self.replica, self.files = organization, key, replica, files
        self.start_task, self.archive = start_task, archive
        self.genesis, self.database = replica.genesis, replica.database
        self.consortium_id = self.genesis.consortium_id
        self.pool = ConnectionPool(key, load_keys=load_keys)
        self.health = PeerHealth()
        self.downloads = Transfers(self.pool, health=self.health, traffic_class=TrafficClass.ROUND)
        # Repair reads wait for disks, so they would distort the typical duration of the round's reads.
        self.repair_downloads = Transfers(
            self.pool, health=self.health, traffic_class=TrafficClass.BACKGROUND
        )
        cache_path = files.directory.with_name("head")
        self.ledger = LedgerClient(self.genesis, self.pool, organization, cache_path, bootstrap_path)
        self.follower = LedgerFollower(self.ledger, replica)
        self.cache = ShardCache(memory_share)
        self.pacer = Pacer(replica, organization)
        self.quota = DiskQuota(replica, files, archive)
        # In the pool of `files`, the buffers of reads would evict those of the next round.
        self.window_buffers = BufferPool(min(MAX_IDLE_WINDOW_BYTES, memory_share))
        self.repair_needed, self.is_inventory_complete = asyncio.Event(), asyncio.Event()
        # Shards that are being received, written or archived, which the collector must not touch.
        self.incoming: Counter[ShardKey] = Counter()
        self.counters: Counter[str] = Counter()
        self._unreported_damage: dict[Position, str] = {}
        # Whether the validators have declared this node lost, and it has stopped waiting for the moves.
        self.is_reinstatement_due = False
        # Whether the ledger has refused to void the receipts of an earlier disk.
        self.has_stale_receipts = False

    @property
    def node_id(self) -> int:
        assert self.replica.node_id is not None, "the node is not ready"
        return self.replica.node_id

    @property
    def can_repair_in_place(self) -> bool:
        """A lost node leaves its shards to the moves, until its reinstatement is due."""
        return self.replica.config.nodes[self.node_id].state != "lost" or self.is_reinstatement_due

    def can_restore(self, assignment: Assignment) -> bool:
        """A shard that the archive may have is not rebuilt."""
        return self.can_repair_in_place and not (self.archive and self.archive.is_unlisted(assignment))

    def get_stored_size(self, key: ShardKey) -> int | None:
        """Return the size of the shard's file, on the disk or in the archive."""
        return (self.archive or self.files).get_size(key)

    def is_archived(self, key: ShardKey) -> bool:
        return self.archive is not None and self.archive.is_archived(key)

    @property
    def has_unwritable_shards(self) -> bool:
        """Whether the node lacks shards and cannot write. It then fails probes, so that they move.

        Only a shard of generation 0 counts, because its receipt proves that this node had it. Another member
        can cause a `shard_loss`, which assigns a later generation without data.
        """
        return self.files.has_write_failure and any(
            item.key.generation == 0 for item in self.database.list_latest_damaged()
        )

    def has_enough_sources(self, entry: BlobEntry) -> bool:
        """Return False if too many holders are known to be down to rebuild a shard, or to copy one.

        A former holder may have kept its copy.
        """
        nodes, pool = self.replica.config.nodes, self.pool
        states = [nodes[item].state for item in entry.holders if not pool.is_down(nodes[item].endpoint)]
        spare_count = sum(not pool.is_down(nodes[item].endpoint) for item in set(entry.former_holders))
        return len(states) + spare_count >= entry.blob.header.code.data_shards or "draining" in states

    @asynccontextmanager
    async def open_temporary_pool(self) -> AsyncIterator[ConnectionPool]:
        """Yield a pool for challenges. Kept connections between all pairs of nodes would waste memory."""
        pool = ConnectionPool(self.key)
        try:
            yield pool
        finally:
            await pool.close()

    async def fetch_entry(self, ledger: LedgerClient, head: Head, key: ShardKey) -> BlobEntry | None:
        """Return the validators' entry, no older than `head`, of the blob whose shard the file `key` is."""
        try:
            members = [(await self.read_metadata(key))[1].header.member]
        except DamagedShardError:
            members = [MODEL_MEMBER, *head.config.members_by_name]
        for member in members:
            query = ledger.run_query(BlobQuery(key.round_id, member), BlobEntry | None, head)
            entry: BlobEntry | None = await run_with_timeout(query, QUERY_TIMEOUT_SECONDS)
            if entry and entry.blob.shard_root == key.shard_root and key.shard_index < len(entry.holders):
                return entry
        return None

    def sign_receipt(self, claim: ReceiptClaim) -> Receipt:
        """Raise UnavailableError while another loss of the disk could not void the receipt."""
        if self.has_stale_receipts:
            raise UnavailableError("the node signs no receipt until the ledger voids its earlier ones")
        value = claim.build_signed_value(self.replica.config.nodes[self.node_id].empty_start_count)
        return Receipt(self.node_id, self.key.sign(Tag.RECEIPT, self.consortium_id, value))

    def mark_damaged(self, position: Position, key: ShardKey, reason: str) -> None:
        """Queue the shard for repair in place, if it is assigned to this node."""
        if self.replica.set_damaged(position, key, True):
            self._unreported_damage[position] = reason
            # A power loss can revert the record of a move, which the first listing restores.
            if self.archive is None or self.archive.is_first_listing_over:
                self.report_damage()
            self.repair_needed.set()

    def report_damage(self) -> None:
        """Log and count each newly marked shard that is still damaged."""
        for position, reason in self._unreported_damage.items():
            if self.database.find_damaged(position):
                logger.warning("a shard is damaged and will be repaired: %s", reason)
                self.counters["damaged_shards"] += 1
        self._unreported_damage.clear()

    async def run_write(self, write: Callable[[], T]) -> T:
        """Run `write` in a thread. A cancellation waits for its end, and a failed sync is fatal."""

        def write_or_stop() -> T:
            try:
                return write()
            except DurabilityError as error:
                stop_process(error)

        future = asyncio.get_running_loop().run_in_executor(None, write_or_stop)
        # Retrieve the exception even if the caller is cancelled.
        future.add_done_callback(asyncio.Future.exception)
        await wait_uninterrupted(future)
        return future.result()

    async def write_shard(self, draft: ShardDraft, generation: int) -> VerifiedShard | None:
        """Verify and store `draft` durably, and return the shard if it is in memory."""
        shard, header = None, draft.blob.header
        if isinstance(draft, ShardImage):
            shard = await self.run_write(partial(self.files.write, draft, generation))
        else:
            await self.run_write(partial(self.files.commit_temporary, draft, generation))
        key = ShardKey.from_blob(draft.blob, draft.shard_index, generation)
        self.replica.set_damaged(get_position(header), key, False)
        self.counters["written_bytes"] += Geometry(header).shard_bytes
        return shard

    async def _run_read(self, key: ShardKey, read: Callable[[ShardSource], T], byte_count: int) -> T:
        if not self.is_archived(key):
            try:
                return await asyncio.to_thread(read, self.files)
            except DamagedShardError:
                # A file that has moved to the archive during the read looks damaged, but is read there.
                if not self.is_archived(key):
                    raise
        assert self.archive is not None
        return await self.archive.read_object(key, read, byte_count)

    async def read_metadata(self, key: ShardKey) -> tuple[bytes, Blob]:
        """Return the consortium id and the blob in the file's header. Raise DamagedShardError."""
        return await self._run_read(key, lambda source: source.read_metadata(key), 0)

    async def _read_file(
        self, blob: Blob, key: ShardKey, stripes: range, read: Callable[[ShardSource], T]
    ) -> T:
        geometry = Geometry(blob.header)
        try:
            return await self._run_read(key, read, geometry.table_bytes + len(stripes) * geometry.chunk_bytes)
        except UnusableShardError as error:
            self.mark_damaged(get_position(blob.header), key, str(error))
            raise

    async def read_shard(self, blob: Blob, key: ShardKey, stripes: range) -> VerifiedShard:
        """Return the chunks from the disk or the archive. A damaged shard is queued for repair."""
        return await self._read_file(blob, key, stripes, lambda source: source.read(blob, key, stripes))

    async def read_chunks(self, table: VerifiedTable, key: ShardKey, stripes: range) -> VerifiedShard:
        """Like `read_shard`, but the file's header and table are not read again."""
        buffers = self.window_buffers
        return await self._read_file(
            table.blob, key, stripes, lambda source: source.read_chunks(table, key, stripes, buffers)
        )

    async def read_windows(self, blob: Blob, key: ShardKey, stripes: range) -> AsyncIterator[VerifiedShard]:
        """Like `read_shard`, in at least one window of bounded size."""
        windows = Geometry(blob.header).split_shard(stripes, READ_WINDOW_BYTES) or [stripes]
        yield (shard := await self.read_shard(blob, key, windows[0]))
        for window in windows[1:-1]:
            yield await self.read_chunks(shard.table, key, window)
        if len(windows) > 1:
            yield await self.read_shard(blob, key, windows[-1])

    async def verify_file(self, blob: Blob, key: ShardKey) -> None:
        """Raise UnusableShardError unless the whole file is intact."""
        async for _ in self.read_windows(blob, key, Geometry(blob.header).stripes):
            pass

    async def compute_challenge_answer(
        self, request: ChallengeShard, key: ShardKey, node_id: int
    ) -> ChallengeAnswer:
        """Return the answer that `node_id` owes to `request`, from the file `key`."""
        hasher, table = create_challenge_hasher(request.nonce, node_id), b""
        stripes = range(request.first_stripe, request.first_stripe + request.stripe_count)
        async for shard in self.read_windows(request.blob, key, stripes):
            table = shard.table.hashes
            hasher.update(shard.data)
        return ChallengeAnswer(table, hasher.digest())

    async def read_unverified_shard(self, blob: Blob, key: ShardKey, stripes: range) -> memoryview:
        """Like `read_shard`, but only a missing or truncated file is detected."""
        buffers = self.window_buffers
        return await self._read_file(
            blob, key, stripes, lambda source: source.read_unverified(blob, key, stripes, buffers)
        )
