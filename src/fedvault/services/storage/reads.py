"""Serving shards."""

import asyncio
from collections import defaultdict
from contextlib import suppress
from dataclasses import replace

from fedvault.errors import InvalidInputError, RefusedError, UnavailableError
from fedvault.formats.blobs import Blob
from fedvault.formats.config import Identity
from fedvault.formats.requests import ReadShard
from fedvault.formats.storage_requests import (
    MAX_SHARD_BODY_BYTES,
    ChallengeParity,
    ChallengeShard,
    DamageReport,
    ParityTerms,
)
from fedvault.network.server import Reply
from fedvault.network.turns import run_outside_turns
from fedvault.services.read_limits import ReadLimiter
from fedvault.services.reply_slots import acquire_reply_slot
from fedvault.services.storage.access import STATE_WAIT_SECONDS, AuditorApprovals, authorize_read
from fedvault.services.storage.assignments import get_position
from fedvault.services.storage.cache import is_in_use
from fedvault.services.storage.freshness import ReplicaFreshness
from fedvault.services.storage.ingest.partial_uploads import PartialUploads
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.shard_files import DamagedShardError, ShardKey
from fedvault.shards.errors import describe_blob
from fedvault.shards.file_layout import compute_file_size
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import VerifiedShard
from fedvault.shards.parity_terms import compute_terms, derive_seed

# The limit applies to each role, so that a member's repairs do not delay its other reads.
MAX_DISK_READS_PER_ORGANIZATION = 8
CERTIFICATION_WAIT_SECONDS = 15.0
# The delay is below the reader's timeout, so that a busy node slows a read and does not fail it.
MAX_READ_DELAY_SECONDS = 15.0
# Well below PROBE_TIMEOUT_SECONDS, so that pacing fails no challenge.
MAX_CHUNK_DELAY_SECONDS = 2.0
# An organization's further reads wait outside the pacer's queue, so they neither displace others nor expire
# into service.
MAX_PACED_READS_PER_ORGANIZATION = 4
# A read without stripes is paced once its organization has exceeded the read limit for tables of this size.
UNPACED_TABLE_BYTES = 2**23


def _get_stripes(blob: Blob, first_stripe: int, stripe_count: int) -> range:
    stripes = range(first_stripe, first_stripe + stripe_count)
    if not Geometry(blob.header).is_valid_range(stripes):
        raise InvalidInputError(f"{describe_blob(blob.header)} has no stripes={stripes}")
    return stripes


def get_body_stripes(blob: Blob, first_stripe: int, stripe_count: int) -> range:
    """Return the stripes of a reply's body; raise InvalidInputError if they are too many."""
    stripes = _get_stripes(blob, first_stripe, stripe_count)
    if stripe_count > 1 and (size := stripe_count * Geometry(blob.header).chunk_bytes) > MAX_SHARD_BODY_BYTES:
        raise InvalidInputError(f"the chunks have {size} bytes, expected at most {MAX_SHARD_BODY_BYTES}")
    return stripes


def _authorize_challenge(peer: Identity) -> None:
    if peer.role not in ("validator", "storage"):
        raise RefusedError(f"{peer.name} may not challenge a storage node")


class Reads:
    def __init__(self, node: NodeContext, partial_uploads: PartialUploads | None = None) -> None:
        self._node, self._partial_uploads = node, partial_uploads
        # A slot is held until the reply is sent, which bounds the memory that an organization can occupy.
        self._disk_slots: defaultdict[tuple[str, str], asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(MAX_DISK_READS_PER_ORGANIZATION)
        )
        self._archive_slots: defaultdict[tuple[str, str], asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(MAX_DISK_READS_PER_ORGANIZATION)
        )
        self._pacer_slots: defaultdict[str, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(MAX_PACED_READS_PER_ORGANIZATION)
        )
        # Separate from `_pacer_slots`, so that a member's reads do not delay its validator's challenges.
        self._chunk_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._model_lock, self._limiter = asyncio.Lock(), ReadLimiter()
        self.freshness = ReplicaFreshness(node.ledger, node.follower, node.start_task)
        self._approvals = AuditorApprovals(node)

    def _select_slots(self, peer: Identity, key: ShardKey) -> asyncio.Semaphore:
        """A read that waits for a slow archive must not delay the peer's reads of the current round."""
        slots = self._archive_slots if self._node.is_archived(key) else self._disk_slots
        return slots[peer.organization, peer.role]

    async def _authorize(self, peer: Identity, blob: Blob, report: DamageReport | None) -> None:
        """Raise FedvaultError unless `peer` may read `blob`.

        An update of a round that the replica has not seen end may be newer than the end of the reader's term.
        """
        node, header = self._node, blob.header

        def is_certified() -> bool:
            assignment = node.database.find_assignment(get_position(header))
            return assignment is not None and assignment.entry.blob == blob

        if not (
            header.is_model
            or peer.role == "storage"
            or peer.organization == header.member
            or header.round_number < node.replica.get_round_number(header.task)
            or await self.freshness.wait_until_recent()
            # A replica with the update's certificate also has every change that preceded the update.
            or await node.follower.wait_until(is_certified, STATE_WAIT_SECONDS)
        ):
            message = f"no quorum confirms that {peer.name} may read {describe_blob(header)}"
            raise UnavailableError(message, "no_quorum")
        await authorize_read(node, peer, blob, report)
        if peer.role == "auditor":
            await self._approvals.check_approval(peer.organization, header.task)

    def _find_shard(self, blob: Blob, shard_index: int) -> ShardKey | None:
        """Return the key of the shard if the node may serve it."""
        node, header = self._node, blob.header
        assignment = node.database.find_assignment(get_position(header))
        if assignment and (assignment.entry.blob, assignment.shard_index) == (blob, shard_index):
            return assignment.key
        shard = node.database.find_unassigned(header.round_id, blob.shard_root, shard_index)
        if shard is None or node.get_stored_size(shard.key) != compute_file_size(header):
            return None
        is_certified = shard.entry is not None or shard.key.generation > 0
        return shard.key if is_certified or not header.is_model else None

    async def _get_shard_key(self, blob: Blob, shard_index: int) -> ShardKey:
        header = blob.header
        if blob in self._node.replica.erased_blobs:
            raise RefusedError(f"a proposal has erased {describe_blob(header)}", "erased")
        key = self._find_shard(blob, shard_index)
        if key is None and header.is_model:
            await self._node.follower.wait_for_round_end(header.round_id, CERTIFICATION_WAIT_SECONDS)
            key = self._find_shard(blob, shard_index)
        if key is None:
            raise RefusedError(f"the node has no shard {shard_index} of {describe_blob(header)}", "not_found")
        return key

    async def _load_model_shard(self, blob: Blob, key: ShardKey) -> VerifiedShard:
        """Every member reads the current model, so after a restart it is loaded once for all of them."""
        async with self._model_lock:
            if (shard := self._node.cache.get(blob, key.shard_index)) is None:
                shard = await self._node.read_shard(blob, key, Geometry(blob.header).stripes)
                self._node.cache.put(shard)
            return shard

    async def _read_through_cache(self, blob: Blob, key: ShardKey, stripes: range) -> VerifiedShard:
        node = self._node
        if shard := node.cache.repeated_reads.get((blob, key.shard_index, stripes)):
            return shard
        if table := node.cache.tables.get((blob, key)):
            shard = await node.read_chunks(table, key, stripes)
        else:
            shard = await node.read_shard(blob, key, stripes)
            node.cache.tables.put((blob, key), shard.table, len(shard.table.hashes))
        node.cache.record_disk_read(shard)
        return shard

    async def _read_from_disk(
        self, peer: Identity, blob: Blob, key: ShardKey, stripes: range, include_table: bool
    ) -> Reply:
        # A repairer checks what it rebuilds, and after a mismatch reads again with the table. For a shard
        # that is not assigned, only the verification ties the reader's header to the shard root.
        assignment = self._node.database.find_assignment(get_position(blob.header))
        is_assigned = assignment is not None and (assignment.entry.blob, assignment.key) == (blob, key)
        async with acquire_reply_slot(self._select_slots(peer, key)) as release:
            if peer.role == "storage" and is_assigned and not include_table:
                return Reply(b"", await self._node.read_unverified_shard(blob, key, stripes), release)
            # A repairer's second read must find the damage that its first one met, so it uses no cache.
            read = self._node.read_shard if peer.role == "storage" else self._read_through_cache
            shard = await read(blob, key, stripes)
        return Reply(shard.table.hashes if include_table else b"", shard.data, release)

    async def _read_open_upload(self, peer: Identity, request: ReadShard, stripes: range) -> Reply | None:
        """Return None if no temporary file has the chunks, or beyond the limit of the round's reads."""
        node, blob, geometry = self._node, request.blob, Geometry(request.blob.header)
        uploads, key = self._partial_uploads, ShardKey.from_blob(blob, request.shard_index, 0)
        if not (uploads and (file := await uploads.wait_for_chunks(blob, request.shard_index, stripes))):
            return None
        if not self._limiter.is_within_limit(peer.organization, key, geometry.shard_bytes):
            return None
        start, end = stripes.start * geometry.chunk_bytes, stripes.stop * geometry.chunk_bytes
        table = file.table.hashes if request.include_table else b""
        self._limiter.record_read(peer.organization, key, end - start + len(table))
        # A complete file is renamed, and then served like any shard.
        with suppress(OSError):
            async with acquire_reply_slot(self._disk_slots[peer.organization, peer.role]) as release:
                data = await asyncio.to_thread(file.read_range, start, end) if stripes else b""
                node.counters["read_bytes"] += end - start
                return Reply(table, data, release)
        return None

    async def read_shard(
        self, peer: Identity, request: ReadShard, report: DamageReport | None = None
    ) -> Reply:
        node, blob, geometry = self._node, request.blob, Geometry(request.blob.header)
        stripes = get_body_stripes(blob, request.first_stripe, request.stripe_count)
        await self._authorize(peer, blob, report)
        start, end = stripes.start * geometry.chunk_bytes, stripes.stop * geometry.chunk_bytes
        if peer.role == "aggregator" and (reply := await self._read_open_upload(peer, request, stripes)):
            return reply
        arrival = node.cache.arriving.get((blob, request.shard_index)) if peer.role == "aggregator" else None
        if arrival and (image := await asyncio.shield(arrival)):
            node.counters["read_bytes"] += end - start
            return Reply(image.table.hashes if request.include_table else b"", image.data[start:end])
        # An update is served before it is certified, so one in the cache needs no row and no file.
        cached = None if blob.header.is_model else node.cache.get(blob, request.shard_index)
        if cached and blob not in node.replica.erased_blobs:
            key = ShardKey.from_blob(blob, request.shard_index, 0)
        else:
            key = await self._get_shard_key(blob, request.shard_index)
        is_needed = peer.role == "aggregator" or (blob.header.is_model and peer.role != "storage")
        is_round_traffic = (
            is_needed
            and is_in_use(blob, node.replica.state)
            and self._limiter.is_within_limit(peer.organization, key, geometry.shard_bytes)
        )
        if stripes and is_round_traffic:
            self._limiter.record_read(peer.organization, key, end - start)
            node.pacer.record_round_traffic(blob.header.length)
        elif not stripes and self._limiter.is_within_limit(peer.organization, "tables", UNPACED_TABLE_BYTES):
            self._limiter.record_read(peer.organization, "tables", geometry.table_bytes)
        elif peer.role != "storage":
            byte_count = end - start if stripes else geometry.table_bytes
            async with self._pacer_slots[peer.organization]:
                await run_outside_turns(
                    node.pacer.wait_for_budget("audit", byte_count, MAX_READ_DELAY_SECONDS)
                )
        node.counters["read_bytes"] += end - start
        shard = cached or node.cache.get(blob, key.shard_index)
        is_cacheable = blob.header.is_model and geometry.shard_bytes <= node.cache.max_bytes
        if shard is None and is_round_traffic and is_cacheable:
            shard = await run_outside_turns(self._load_model_shard(blob, key))
        if shard is None:
            return await self._read_from_disk(peer, blob, key, stripes, request.include_table)
        return Reply(shard.table.hashes if request.include_table else b"", shard.data[start:end])

    async def answer_challenge(self, peer: Identity, request: ChallengeShard) -> Reply:
        node, blob = self._node, request.blob
        _authorize_challenge(peer)
        if request.includes_chunk:
            is_masked = node.replica.is_masked_round(blob.header.task, blob.header.round_number)
            if peer.role != "validator" or not (blob.header.is_model or is_masked):
                raise RefusedError(f"{peer.name} may not demand a chunk of {describe_blob(blob.header)}")
            await self._authorize(replace(peer, role="member"), blob, None)
        stripes = _get_stripes(blob, request.first_stripe, request.stripe_count)
        key = await self._get_shard_key(blob, request.shard_index)
        assignment = node.database.find_assignment(get_position(blob.header))
        if assignment and assignment.key == key and assignment.is_damaged:
            raise DamagedShardError(f"{key.file_name} is damaged")
        if request.includes_chunk:
            byte_count = Geometry(blob.header).chunk_bytes
            async with self._chunk_locks[peer.organization]:
                await run_outside_turns(
                    node.pacer.wait_for_budget("audit", byte_count, MAX_CHUNK_DELAY_SECONDS)
                )
        async with acquire_reply_slot(self._select_slots(peer, key)) as release:
            answer, chunk = await node.compute_challenge_answer(request, key, node.node_id), None
            if request.includes_chunk:
                chunk = await node.read_shard(blob, key, stripes[:1])
        return Reply(answer, chunk.data if chunk else b"", release)

    async def answer_parity_challenge(self, peer: Identity, request: ChallengeParity) -> ParityTerms:
        node, blob, geometry = self._node, request.blob, Geometry(request.blob.header)
        _authorize_challenge(peer)
        assignment = node.database.find_assignment(get_position(blob.header))
        if assignment is None or assignment.entry.blob != blob:
            raise RefusedError(f"the node is no holder of {describe_blob(blob.header)}", "not_found")
        shard_index, size = assignment.shard_index, geometry.data_shards + 1
        for group in request.groups:
            if not (
                len(group) == len(set(group)) == size
                and shard_index in group
                and max(group) < geometry.shard_count
            ):
                raise InvalidInputError(f"a group must be {size} shard indexes that include {shard_index}")
        seed = derive_seed(blob, peer.name, request.nonce)
        stripe = int.from_bytes(seed) % geometry.stripe_count
        keys = [
            node.replica.config.nodes[node_id].endpoint.public_key for node_id in assignment.entry.holders
        ]
        async with self._select_slots(peer, assignment.key):
            shard = await node.read_shard(blob, assignment.key, range(stripe, stripe + 1))
        # In a thread, this Python code would hold the GIL without being charged to the challenger.
        shared_secrets = list(map(node.key.derive_shared_secret, keys))
        return compute_terms(seed, shard_index, bytes(shard.data), request.groups, shared_secrets)
