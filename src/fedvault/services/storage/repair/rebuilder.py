"""Obtains a blob's missing shards, checked against its shard root. It needs no key."""

import asyncio
import itertools
import math
import time
from collections.abc import AsyncIterator, Callable, Collection, Iterable
from contextlib import asynccontextmanager, suppress
from functools import partial

from msgspec.structs import replace

from fedvault.errors import FedvaultError
from fedvault.formats.blobs import Blob
from fedvault.formats.config import Endpoint
from fedvault.formats.requests import ReadShard
from fedvault.formats.state import BlobEntry
from fedvault.formats.storage_requests import MAX_SHARD_BODY_BYTES, DamageReport, ReadForRebuild
from fedvault.remote.shard_reader import BlobSource, ShardReader, list_spare_sources
from fedvault.remote.transfers import compute_transfer_timeout
from fedvault.runtime.buffers import HUGE_PAGE_BYTES
from fedvault.services.storage.assignments import Assignment, get_position
from fedvault.services.storage.ingest.shard_drafts import ShardDraft, ShardImage
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.pacer import HANDSHAKE_COST_BYTES
from fedvault.shards.codec import rebuild_stripes, try_rebuild_stripes
from fedvault.shards.file_layout import BLOCK_BYTES
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import VerifiedTable, verify_shard, verify_table
from fedvault.transfers.peer_health import FAILED_REPAIR_SECONDS, FAILURE_COST
from fedvault.transfers.scheduler import Source

# The size of one read from one source. With its alignment to blocks, a read fits one huge page there.
MAX_READ_BYTES = HUGE_PAGE_BYTES - 2 * BLOCK_BYTES


async def write_chunks(node: NodeContext, draft: ShardDraft, stripes: range, data: memoryview) -> None:
    """Raise ShardHashError unless `data` has the chunks of `stripes`, or the error of a failed write."""
    await asyncio.to_thread(
        lambda: node.files.write_chunks(draft, verify_shard(draft.table, draft.shard_index, stripes, data))
    )


async def discard_drafts(drafts: Iterable[ShardDraft]) -> None:
    for draft in drafts:
        if not isinstance(draft, ShardImage):
            await asyncio.to_thread(draft.discard)


@asynccontextmanager
async def discard_on_failure(drafts: Iterable[ShardDraft]) -> AsyncIterator[None]:
    try:
        yield
    except FedvaultError:
        await discard_drafts(drafts)
        raise


class _SourceReader(ShardReader):
    """The reads of one repair. `report` authorizes them if no shard has to move."""

    fails_early = True
    # A holder that sends slowly would delay the repairs of other blobs.
    min_byte_rate = math.inf

    def __init__(self, node: NodeContext, entry: BlobEntry, report: DamageReport | None) -> None:
        super().__init__(node.repair_downloads, node.consortium_id)
        self._node, self._report = node, report
        states = (node.replica.config.nodes[node_id].state for node_id in entry.holders)
        self._lost_indexes = {index for index, state in enumerate(states) if state == "lost"}
        # A holder verifies its own shard, and so finds its damage, only for a read that includes the table.
        self.is_source_wrong = False

    def list_sources(self, blob_source: BlobSource) -> list[Source]:
        """A node that was declared lost may have returned with its data, so it is the last resort."""
        return [
            source._replace(cost=FAILURE_COST) if source.part in self._lost_indexes else source
            for source in super().list_sources(blob_source)
        ]

    def admit_read(self, source: Source, size: int) -> float:
        is_local = source.peer.public_key == self._node.key.public_key
        is_connected = is_local or self._node.pool.get_round_trip(source.peer) > 0
        byte_count = size if is_connected else size + HANDSHAKE_COST_BYTES
        return self._node.pacer.take_budget("restoration" if self._report else "repair", byte_count)

    def allocate_buffer(self, size: int) -> memoryview:
        return self._node.window_buffers.allocate(size) if size else super().allocate_buffer(size)

    def wrap_request(self, source: Source, request: ReadShard) -> object:
        return ReadForRebuild(request, self._report) if self._report else request

    async def request_shard(self, source: Source, request: ReadShard, size: int) -> tuple[bytes, memoryview]:
        node, blob = self._node, request.blob
        request = replace(request, include_table=request.include_table or self.is_source_wrong)
        is_local = source.peer.public_key == node.key.public_key
        assignment = node.database.find_assignment(get_position(blob.header)) if is_local else None
        if assignment and assignment.shard_index == source.part:
            stripes = range(request.first_stripe, request.first_stripe + request.stripe_count)
            if not request.include_table:
                return b"", await node.read_unverified_shard(blob, assignment.key, stripes)
            shard = await node.read_shard(blob, assignment.key, stripes)
            return shard.table.hashes, shard.data
        return await super().request_shard(source, request, size)


class Rebuilder:
    """A node's reads for repairs. The transfer scheduler limits the bytes that they have in flight."""

    def __init__(self, node: NodeContext, read_clock: Callable[[], float] = time.monotonic) -> None:
        self._node, self._read_clock = node, read_clock
        # The oldest blob goes first. At the paced rate, all would otherwise finish as late as the last one.
        self._priorities = itertools.count()

    def _list_source_members(self, entry: BlobEntry) -> dict[int, str]:
        """Return the owner of each shard whose holder is neither lost nor known to be down."""
        config, pool = self._node.replica.config, self._node.pool
        return {
            index: config.node_owners[node_id].name
            for index, node_id in enumerate(entry.holders)
            if config.nodes[node_id].state != "lost" and not pool.is_down(config.nodes[node_id].endpoint)
        }

    def needs_failing_member(self, entry: BlobEntry) -> bool:
        """Return whether the blob has too few sources without the members that have recently failed."""
        if not (failing := self._node.health.get_penalties("failed_read", self._read_clock())):
            return False
        source_count = sum(member not in failing for member in self._list_source_members(entry).values())
        return source_count < entry.blob.header.code.data_shards

    async def _download_shard(self, blob: Blob, shard_index: int, holder: Endpoint) -> ShardDraft:
        """Return a verified copy of the shard on `holder`; raise FedvaultError."""
        node, geometry = self._node, Geometry(blob.header)
        call = partial(
            node.pool.call,
            holder,
            timeout=compute_transfer_timeout(min(geometry.shard_bytes, MAX_SHARD_BODY_BYTES)),
        )
        table = verify_table(
            node.consortium_id,
            blob,
            await call(ReadShard(blob, shard_index, 0, 0, True), bytes, is_idempotent=True),
        )
        draft = await asyncio.to_thread(node.files.create_draft, table, shard_index)
        async with discard_on_failure([draft]):
            for stripes in geometry.split_shard(geometry.stripes, MAX_SHARD_BODY_BYTES):
                await node.pacer.wait_for_budget("repair", size := len(stripes) * geometry.chunk_bytes)
                data = node.window_buffers.allocate(size)
                await call(ReadShard(blob, shard_index, stripes.start, len(stripes), True), bytes, into=data)
                await write_chunks(node, draft, stripes, data)
        return draft

    async def _create_draft(
        self, table: VerifiedTable, shard_index: int, stripes: range | None
    ) -> ShardDraft:
        if stripes is None:
            return await asyncio.to_thread(self._node.files.create_draft, table, shard_index)
        data = self._node.window_buffers.allocate(len(stripes) * Geometry(table.blob.header).chunk_bytes)
        return ShardImage(table, shard_index, data, data, stripes.start)

    def _create_source(self, assignment: Assignment) -> BlobSource:
        nodes = self._node.replica.config.nodes
        holders: list[Endpoint | None] = [nodes[node_id].endpoint for node_id in assignment.entry.holders]
        if assignment.is_damaged:
            holders[assignment.shard_index] = None
        spares = list_spare_sources(self._node.replica.config, assignment.entry)
        return BlobSource(assignment.entry.blob, holders, assignment.shard_index, spare_sources=spares)

    async def _rebuild_window(
        self, reader: _SourceReader, source: BlobSource, stripes: range, drafts: Collection[ShardDraft]
    ) -> None:
        table, size = await reader.read_table(source), len(stripes) * Geometry(source.blob.header).chunk_bytes
        outputs = {draft.shard_index: self._node.window_buffers.allocate(size) for draft in drafts}
        # Rebuilt chunks are compared with the table, so sources are hashed only to find the one at fault.
        if not reader.is_source_wrong:
            shards = await reader.read_unverified_stripes(source, stripes)
            reader.is_source_wrong = not await asyncio.to_thread(
                try_rebuild_stripes, table, stripes, shards, outputs
            )
        if reader.is_source_wrong:
            await asyncio.to_thread(rebuild_stripes, await reader.read_stripes(source, stripes), outputs)
        for draft in drafts:
            await write_chunks(self._node, draft, stripes, outputs[draft.shard_index])

    async def _rebuild_shards(
        self,
        entry: BlobEntry,
        source: BlobSource,
        indexes: Collection[int],
        report: DamageReport | None,
        stripes: range | None,
    ) -> dict[int, ShardDraft]:
        geometry, reader = Geometry(source.blob.header), _SourceReader(self._node, entry, report)
        reader.priority = next(self._priorities)
        table, drafts = await reader.read_table(source), dict[int, ShardDraft]()
        async with discard_on_failure(drafts.values()):
            for index in indexes:
                drafts[index] = await self._create_draft(table, index, stripes)
            rebuilt = geometry.stripes if stripes is None else stripes
            for window in geometry.split_stripes(rebuilt, MAX_READ_BYTES * geometry.data_shards):
                await self._rebuild_window(reader, source, window, drafts.values())
        return drafts

    async def obtain_shards(
        self,
        assignment: Assignment,
        indexes: Collection[int],
        report: DamageReport | None = None,
        stripes: range | None = None,
    ) -> dict[int, ShardDraft]:
        """Copy the shards at `indexes` from draining holders, or else rebuild them all in one pass.

        With a `report`, `stripes` selects a part of them, which is then in memory. The caller discards them.

        Raise InvalidBlobError if the blob's encoding contradicts its root, or another FedvaultError.
        """
        entry, nodes, health = assignment.entry, self._node.replica.config.nodes, self._node.health
        holders = {index: nodes[entry.holders[index]] for index in indexes}
        is_intact = report is None and not (assignment.is_damaged and assignment.shard_index in indexes)
        if (
            is_intact
            and all(holder.state == "draining" for holder in holders.values())
            and not any(health.is_suspect(holder.endpoint, self._read_clock()) for holder in holders.values())
        ):
            images = {}
            for index, holder in holders.items():
                with suppress(FedvaultError):
                    images[index] = await self._download_shard(entry.blob, index, holder.endpoint)
                if index not in images:
                    health.record_failure(holder.endpoint, self._read_clock())
            if len(images) == len(indexes):
                return images
            await discard_drafts(images.values())
        source, start_time = self._create_source(assignment), self._read_clock()
        try:
            return await self._rebuild_shards(entry, source, indexes, report, stripes)
        except FedvaultError:
            now = self._read_clock()
            for index, member in self._list_source_members(entry).items():
                if index in source.failed_shards:
                    health.add_penalty("failed_read", member, FAILED_REPAIR_SECONDS + now - start_time, now)
            raise
