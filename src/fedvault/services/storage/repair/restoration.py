"""Repair in place: another holder rebuilds a damaged shard and returns only that shard.

Nobody can check a report of damage, so it must not entitle the reporter to the blob's other shards.
"""

import asyncio
import time
from collections import defaultdict, deque

from fedvault.errors import FedvaultError, IntegrityError, UnavailableError
from fedvault.formats.config import Identity
from fedvault.formats.encoding import Tag
from fedvault.formats.storage_requests import (
    MAX_SHARD_BODY_BYTES,
    DamageReport,
    RebuildShard,
)
from fedvault.ledger.storage.repairers import is_former_reader, select_repairers
from fedvault.network.server import Reply
from fedvault.network.turns import run_outside_turns
from fedvault.remote.transfers import MIN_TRANSFER_BYTES_PER_SECOND, compute_transfer_timeout
from fedvault.services.reply_slots import acquire_reply_slot
from fedvault.services.storage.access import authorize_rebuild
from fedvault.services.storage.assignments import Assignment
from fedvault.services.storage.ingest.shard_drafts import ShardDraft, ShardImage
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.reads import get_body_stripes
from fedvault.services.storage.repair.rebuilder import Rebuilder, discard_drafts, write_chunks
from fedvault.shards.errors import InvalidBlobError, ShardHashError, describe_blob
from fedvault.shards.geometry import Geometry
from fedvault.shards.hashes import verify_table

# A request's timeout allows this long for the repairer's reads, unless their pacing needs longer.
MAX_REBUILD_SECONDS = 40.0


class Restorer:
    """Both sides of RebuildShard: it obtains this node's damaged shards, and rebuilds those of others."""

    def __init__(self, node: NodeContext, rebuilder: Rebuilder) -> None:
        self._node, self._rebuilder = node, rebuilder
        # The member with the least total is asked next, so a slow one gets only an equal share of the time.
        self._waited_seconds: defaultdict[str, float] = defaultdict(float)
        # A member's lock is held until its shard is sent, which bounds the memory that it can occupy.
        self._member_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)

    async def _request_chunks(
        self, assignment: Assignment, repairer_id: int, stripes: range
    ) -> tuple[bytes, memoryview]:
        """Return the unverified hash table and chunks."""
        node, blob, shard_index = self._node, assignment.entry.blob, assignment.shard_index
        config, geometry = node.replica.config, Geometry(blob.header)
        signature = node.key.sign(Tag.DAMAGE, node.consortium_id, (blob, shard_index, repairer_id))
        request = RebuildShard(blob, DamageReport(shard_index, signature), stripes.start, len(stripes))
        size, source_bytes = (
            len(stripes) * geometry.chunk_bytes,
            blob.header.length * len(stripes) // geometry.stripe_count,
        )
        rebuild_seconds = min(MAX_REBUILD_SECONDS, source_bytes / MIN_TRANSFER_BYTES_PER_SECOND)
        rebuild_seconds = max(rebuild_seconds, node.pacer.compute_peer_timeout("restoration", source_bytes))
        timeout = compute_transfer_timeout(size) + rebuild_seconds
        endpoint, member = config.nodes[repairer_id].endpoint, config.node_owners[repairer_id].name
        data, start_time = node.files.buffers.allocate(size), time.monotonic()
        # A request in progress counts with its whole timeout, so concurrent repairs ask other members.
        self._waited_seconds[member] += timeout
        try:
            return await node.pool.call(endpoint, request, bytes, into=data, timeout=timeout), data
        finally:
            self._waited_seconds[member] += time.monotonic() - start_time - timeout

    async def _request_shard(
        self, assignment: Assignment, repairer_id: int, windows: deque[range], drafts: list[ShardDraft]
    ) -> None:
        """Move the chunks of `windows` to the one entry of `drafts`, which the first reply creates."""
        node = self._node
        while windows:
            hashes, data = await self._request_chunks(assignment, repairer_id, windows[0])
            try:
                if not drafts:
                    table = verify_table(node.consortium_id, assignment.entry.blob, hashes)
                    drafts.append(
                        await asyncio.to_thread(node.files.create_draft, table, assignment.shard_index)
                    )
                await write_chunks(node, drafts[0], windows[0], data)
            except ShardHashError as error:
                member = node.replica.config.node_owners[repairer_id].name
                raise UnavailableError(f"a node of {member!r} rebuilt wrong bytes: {error}") from None
            windows.popleft()

    async def obtain_own_shard(self, assignment: Assignment) -> ShardDraft:
        """Return the verified shard of `assignment`, which each repairer continues where the last has failed.

        Raise InvalidBlobError if all repairers, of at least two members, find the encoding invalid, and
        otherwise UnavailableError.
        """
        config, header = self._node.replica.config, assignment.entry.blob.header

        def is_down(node_id: int) -> bool:
            return self._node.pool.is_down(config.nodes[node_id].endpoint)

        def rank_repairer(node_id: int) -> tuple[bool, bool, float]:
            member = config.node_owners[node_id].name
            return is_former_reader(config, member, header), is_down(node_id), self._waited_seconds[member]

        repairers = sorted(
            select_repairers(config, assignment.entry, [assignment.shard_index]), key=rank_repairer
        )
        description = describe_blob(header)
        errors: list[FedvaultError] = []
        geometry, drafts = Geometry(header), list[ShardDraft]()
        windows = deque(geometry.split_shard(geometry.stripes, MAX_SHARD_BODY_BYTES))
        for repairer_id in repairers:
            # Each blob that nobody can rebuild would otherwise cost the timeout of that connection.
            if errors and is_down(repairer_id):
                errors.insert(0, UnavailableError(f"{config.nodes[repairer_id].name} is down"))
                continue
            try:
                await self._request_shard(assignment, repairer_id, windows, drafts)
            except FedvaultError as error:
                errors.append(error)
            else:
                return drafts[0]
        await discard_drafts(drafts)
        members = {config.node_owners[node_id].name for node_id in repairers}
        if len(members) > 1 and all(isinstance(error, IntegrityError) for error in errors):
            raise InvalidBlobError(f"the shards of {description} are not a valid encoding for any repairer")
        cause = f"; last failure: {errors[-1]}" if errors else ""
        raise UnavailableError(f"none of the {len(repairers)} repairers of {description} succeeded{cause}")

    async def _rebuild_shard(
        self, assignment: Assignment, report: DamageReport, stripes: range
    ) -> ShardImage:
        try:
            images = await self._rebuilder.obtain_shards(assignment, [report.shard_index], report, stripes)
        except InvalidBlobError:
            raise
        except IntegrityError as error:
            # The caller takes the code `integrity` for an invalid blob, and this is only a source's fault.
            raise UnavailableError(str(error)) from None
        image = images[report.shard_index]
        assert isinstance(image, ShardImage)
        return image

    async def answer_request(self, peer: Identity, request: RebuildShard) -> Reply:
        node = self._node
        assignment = await authorize_rebuild(node, peer, request)
        stripe_count = Geometry(request.blob.header).stripe_count
        stripes = get_body_stripes(request.blob, request.first_stripe, request.stripe_count or stripe_count)
        async with acquire_reply_slot(self._member_locks[peer.organization]) as release:
            image = await run_outside_turns(self._rebuild_shard(assignment, request.report, stripes))
        node.counters["shards_rebuilt_for_peers"] += stripes.stop == stripe_count
        return Reply(image.table.hashes, image.data, release)
