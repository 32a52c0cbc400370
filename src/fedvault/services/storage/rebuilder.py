"""Obtains a blob's missing shards, checked against its shard root. It needs no key."""

import asyncio
import time
from collections.abc import Awaitable, Collection
from contextlib import suppress
from typing import TypeVar

from fedvault.errors import FedvaultError
from fedvault.formats.blobs import Blob
from fedvault.formats.config import Endpoint
from fedvault.formats.requests import ReadShard
from fedvault.formats.storage_requests import DamageReport, ReadForRebuild
from fedvault.remote.hedging import NodeHealth, compute_transfer_timeout
from fedvault.remote.shard_reader import BlobSource, ReadCandidate, ShardReader
from fedvault.services.storage.assignments import Assignment, get_position
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.read_window import ReadWindow
from fedvault.services.storage.shard_files import ShardImage, ShardKey
from fedvault.shards.codec import rebuild_stripes, try_rebuild_stripes
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import VerifiedShard, verify_table

T = TypeVar("T")


class _SourceReader(ShardReader):
    """The reads of one repair. `report` authorizes them if no shard has to move."""

    def __init__(
        self, node: NodeContext, window: ReadWindow, health: NodeHealth, report: DamageReport | None
    ) -> None:
        super().__init__(node.pool, node.consortium_id, node.window_buffers)
        self._node, self._window, self.health, self._report = node, window, health, report

    def route_request(self, holder: Endpoint, request: ReadShard) -> tuple[Endpoint, object]:
        return holder, ReadForRebuild(request, self._report) if self._report else request

    def _find_local_file(self, candidate: ReadCandidate) -> ShardKey | None:
        if candidate.endpoint.public_key != self._node.key.public_key:
            return None
        assignment = self._node.database.find_assignment(get_position(candidate.request.blob.header))
        return assignment.key if assignment else None

    async def _measure_read(self, read: Awaitable[T]) -> T:
        start_time = time.monotonic()
        result = await read
        self._window.record_read(time.monotonic() - start_time)
        return result

    async def _read_shard(self, candidate: ReadCandidate, stripes: range, data: memoryview) -> VerifiedShard:
        if key := self._find_local_file(candidate):
            return await self._node.read_shard(candidate.request.blob, key, stripes)
        return await self._measure_read(super()._read_shard(candidate, stripes, data))

    async def _read_unverified_shard(
        self, candidate: ReadCandidate, stripes: range, data: memoryview
    ) -> memoryview:
        if key := self._find_local_file(candidate):
            data[:] = await self._node.read_unverified_shard(candidate.request.blob, key, stripes)
            return data
        return await self._measure_read(super()._read_unverified_shard(candidate, stripes, data))


class Rebuilder:
    """A node's reads for repairs, which share one read window and one record of failed sources."""

    def __init__(self, node: NodeContext) -> None:
        self._node, self._window, self.health = node, ReadWindow(), NodeHealth()

    async def _download_shard(self, blob: Blob, shard_index: int, holder: Endpoint) -> ShardImage:
        """Return a verified copy of the shard on `holder`; raise FedvaultError."""
        node, geometry = self._node, Geometry(blob.header)
        timeout = compute_transfer_timeout(geometry.shard_bytes)
        await node.pacer.wait_for_budget(geometry.shard_bytes)
        table = await node.pool.call(holder, ReadShard(blob, shard_index, 0, 0, True), bytes, timeout=timeout)
        image = node.files.create_image(verify_table(node.consortium_id, blob, table), shard_index)
        request = ReadShard(blob, shard_index, 0, geometry.stripe_count, True)
        await node.pool.call(holder, request, bytes, into=image.data, timeout=timeout)
        await asyncio.to_thread(image.verify_data)
        return image

    async def _rebuild_shards(
        self, assignment: Assignment, indexes: Collection[int], report: DamageReport | None
    ) -> dict[int, ShardImage]:
        node, blob = self._node, assignment.entry.blob
        geometry = Geometry(blob.header)
        holders: list[Endpoint | None] = []
        for index, node_id in enumerate(assignment.entry.holders):
            holder = node.replica.config.nodes[node_id]
            if holder.state == "lost":
                # A node that was declared lost may have returned with its data, so it is the last resort.
                self.health.record_failure(holder.endpoint)
            holders.append(
                None if assignment.is_damaged and index == assignment.shard_index else holder.endpoint
            )
        source = BlobSource(blob, holders, first_shard=assignment.shard_index)
        reader = _SourceReader(node, self._window, self.health, report)

        def get_outputs(stripes: range) -> dict[int, memoryview]:
            start, end = stripes.start * geometry.chunk_bytes, stripes.stop * geometry.chunk_bytes
            return {index: image.data[start:end] for index, image in images.items()}

        async def try_rebuild_window(stripes: range) -> bool:
            sources = await reader.read_unverified_stripes(source, stripes)
            return await asyncio.to_thread(try_rebuild_stripes, table, stripes, sources, get_outputs(stripes))

        # The first window is one stripe, and verified: it yields the table. Every rebuilt chunk is compared
        # with the table, so later sources are hashed only to find the one at fault (journal/28).
        stripes, is_source_wrong = range(1), False
        await node.pacer.wait_for_budget(geometry.chunk_bytes * geometry.data_shards)
        shards = await reader.read_stripes(source, stripes)
        table = shards[0].table
        images = {index: node.files.create_image(table, index) for index in indexes}
        await asyncio.to_thread(rebuild_stripes, shards, get_outputs(stripes))
        # The next window reuses the buffer.
        del shards
        while remaining := geometry.stripes[stripes.stop :]:
            await node.pacer.wait_for_budget(geometry.chunk_bytes * geometry.data_shards)
            stripe_count = 1 if node.pacer.is_busy else self._window.get_chunk_count(geometry.chunk_bytes)
            stripes = remaining[:stripe_count]
            is_source_wrong = is_source_wrong or not await try_rebuild_window(stripes)
            if is_source_wrong:
                await asyncio.to_thread(
                    rebuild_stripes, await reader.read_stripes(source, stripes), get_outputs(stripes)
                )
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
            self.health.is_suspect(holder.endpoint) for holder in holders.values()
        ):
            images = {}
            for index, holder in holders.items():
                with suppress(FedvaultError):
                    images[index] = await self._download_shard(entry.blob, index, holder.endpoint)
                if index not in images:
                    self.health.record_failure(holder.endpoint)
            if len(images) == len(indexes):
                return images
        async with self._window.hold_reader_slot():
            return await self._rebuild_shards(assignment, indexes, report)
