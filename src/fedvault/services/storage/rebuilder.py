"""Obtains a blob's missing shards, checked against its shard root. It needs no key."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Callable, Collection
from contextlib import suppress

from msgspec.structs import replace

from fedvault.errors import FedvaultError
from fedvault.formats.blobs import Blob
from fedvault.formats.config import Endpoint
from fedvault.formats.requests import ReadShard
from fedvault.formats.state import BlobEntry
from fedvault.formats.storage_requests import DamageReport, ReadForRebuild
from fedvault.remote.shard_reader import BlobSource, ShardReader
from fedvault.remote.transfers import compute_transfer_timeout
from fedvault.runtime.buffers import HUGE_PAGE_BYTES
from fedvault.services.storage.assignments import Assignment, get_position
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.penalties import FAILED_REPAIR_SECONDS, MemberPenalties
from fedvault.services.storage.shard_files import BLOCK_BYTES, ShardImage
from fedvault.shards.codec import rebuild_stripes, try_rebuild_stripes
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import verify_table
from fedvault.transfers.pacing import WorkClass
from fedvault.transfers.scheduler import Source

# The size of one read from one source. With its alignment to blocks, a read fits one huge page there.
MAX_READ_BYTES = HUGE_PAGE_BYTES - 2 * BLOCK_BYTES
# A window arrives at the link's full rate, so a larger one would delay the round's messages.
PACED_WINDOW_STRIPES = 3


class _SourceReader(ShardReader):
    """The reads of one repair. `report` authorizes them if no shard has to move."""

    def __init__(self, node: NodeContext, report: DamageReport | None) -> None:
        super().__init__(node.repair_downloads, node.consortium_id)
        self._node, self._report = node, report
        # A holder verifies its own shard, and so finds its damage, only for a read that includes the table.
        self.is_source_wrong = False

    def allocate_buffer(self, size: int) -> memoryview:
        return self._node.window_buffers.allocate(size) if size else super().allocate_buffer(size)

    def wrap_request(self, source: Source, request: ReadShard) -> object:
        return ReadForRebuild(request, self._report) if self._report else request

    async def request_shard(self, source: Source, request: ReadShard, size: int) -> tuple[bytes, memoryview]:
        node, blob = self._node, request.blob
        request = replace(request, include_table=request.include_table or self.is_source_wrong)
        is_local = source.peer.public_key == node.key.public_key
        if is_local and (assignment := node.database.find_assignment(get_position(blob.header))):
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
        self._failing_members = MemberPenalties(read_clock)
        # At the paced rate, concurrent blobs would all finish as late as the last one.
        self._pacing_locks: defaultdict[WorkClass, asyncio.Lock] = defaultdict(asyncio.Lock)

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
        if not (failing := self._failing_members.get_end_times()):
            return False
        source_count = sum(member not in failing for member in self._list_source_members(entry).values())
        return source_count < entry.blob.header.code.data_shards

    async def _download_shard(self, blob: Blob, shard_index: int, holder: Endpoint) -> ShardImage:
        """Return a verified copy of the shard on `holder`; raise FedvaultError."""
        node, geometry = self._node, Geometry(blob.header)
        timeout = compute_transfer_timeout(geometry.shard_bytes)
        await node.pacer.wait_for_budget("repair", geometry.shard_bytes)
        table = await node.pool.call(holder, ReadShard(blob, shard_index, 0, 0, True), bytes, timeout=timeout)
        image = node.files.create_image(verify_table(node.consortium_id, blob, table), shard_index)
        request = ReadShard(blob, shard_index, 0, geometry.stripe_count, True)
        await node.pool.call(holder, request, bytes, into=image.data, timeout=timeout)
        await asyncio.to_thread(image.verify_data)
        return image

    def _create_source(self, assignment: Assignment) -> BlobSource:
        holders: list[Endpoint | None] = []
        for index, node_id in enumerate(assignment.entry.holders):
            holder = self._node.replica.config.nodes[node_id]
            if holder.state == "lost":
                # A node that was declared lost may have returned with its data, so it is the last resort.
                self._node.repair_downloads.record_failure(holder.endpoint)
            holders.append(
                None if assignment.is_damaged and index == assignment.shard_index else holder.endpoint
            )
        return BlobSource(assignment.entry.blob, holders, first_shard=assignment.shard_index)

    async def _rebuild_shards(
        self, source: BlobSource, indexes: Collection[int], report: DamageReport | None
    ) -> dict[int, ShardImage]:
        node, geometry = self._node, Geometry(source.blob.header)
        reader = _SourceReader(node, report)
        work_class: WorkClass = "restoration" if report else "repair"

        def get_outputs(stripes: range) -> dict[int, memoryview]:
            start, end = stripes.start * geometry.chunk_bytes, stripes.stop * geometry.chunk_bytes
            return {index: image.data[start:end] for index, image in images.items()}

        async def rebuild_window(remaining: range, *, is_paced: bool) -> range:
            """Rebuild the first window of `remaining`, and return the stripes that are still missing."""
            stripes = remaining[: PACED_WINDOW_STRIPES if is_paced else max(map(len, windows))]
            if not reader.is_source_wrong:
                # A round cancels only the read, because a cancelled thread would keep writing to `images`.
                read = reader.read_unverified_stripes(source, stripes)
                sources = await (read if is_paced else node.pacer.run_until_pacing(work_class, read))
                if sources is None:
                    return remaining
                reader.is_source_wrong = not await asyncio.to_thread(
                    try_rebuild_stripes, table, stripes, sources, get_outputs(stripes)
                )
            if reader.is_source_wrong:
                await asyncio.to_thread(
                    rebuild_stripes, await reader.read_stripes(source, stripes), get_outputs(stripes)
                )
            return remaining[len(stripes) :]

        # Every rebuilt chunk is compared with the table, so sources are hashed only to find the one at fault.
        table, remaining = await reader.read_table(source), geometry.stripes
        images = {index: node.files.create_image(table, index) for index in indexes}
        windows = geometry.split_stripes(remaining, MAX_READ_BYTES * geometry.data_shards)
        while remaining:
            if not node.pacer.is_pacing(work_class):
                remaining = await rebuild_window(remaining, is_paced=False)
                continue
            async with self._pacing_locks[work_class]:
                while remaining and node.pacer.is_pacing(work_class):
                    byte_count = len(remaining[:PACED_WINDOW_STRIPES]) * geometry.plaintext_stripe_bytes
                    await node.pacer.wait_for_budget(work_class, byte_count)
                    remaining = await rebuild_window(remaining, is_paced=True)
        return images

    async def obtain_shards(
        self, assignment: Assignment, indexes: Collection[int], report: DamageReport | None = None
    ) -> dict[int, ShardImage]:
        """Copy the shards at `indexes` from draining holders, or else rebuild them all in one pass.

        Raise InvalidBlobError if the blob's encoding contradicts its root, or another FedvaultError.
        """
        entry, nodes = assignment.entry, self._node.replica.config.nodes
        holders = {index: nodes[entry.holders[index]] for index in indexes}
        if all(holder.state == "draining" for holder in holders.values()) and not any(
            self._node.repair_downloads.is_suspect(holder.endpoint) for holder in holders.values()
        ):
            images = {}
            for index, holder in holders.items():
                with suppress(FedvaultError):
                    images[index] = await self._download_shard(entry.blob, index, holder.endpoint)
                if index not in images:
                    self._node.repair_downloads.record_failure(holder.endpoint)
            if len(images) == len(indexes):
                return images
        source, start_time = self._create_source(assignment), self._read_clock()
        try:
            return await self._rebuild_shards(source, indexes, report)
        except FedvaultError:
            wasted_seconds = FAILED_REPAIR_SECONDS + self._read_clock() - start_time
            for index, member in self._list_source_members(entry).items():
                if index in source.failed_shards:
                    self._failing_members.add_penalty(member, wasted_seconds)
            raise
