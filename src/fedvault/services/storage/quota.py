"""Capacity. Updates stop first and repair next, so a full node can still store a round's model."""

import asyncio
import os
from typing import Literal, TypeAlias

from fedvault.errors import UnavailableError
from fedvault.formats.blobs import MODEL_MEMBER, BlobHeader, PayloadShape
from fedvault.services.storage.replica import LedgerReplica
from fedvault.services.storage.shard_files import ShardFiles, compute_file_size

Purpose: TypeAlias = Literal["update", "repair", "model"]

REPAIR_RESERVE_FRACTION = 0.1
MODEL_RESERVE_SHARDS = 2
DATABASE_RESERVE_BYTES = 16 * 2**20
# The free space assumed for a filesystem that reports no size. A write that does not fit is still refused as
# no_capacity.
UNKNOWN_FREE_BYTES = 2**50


def compute_reserve_fraction(node_count: int, shard_count: int) -> float:
    """Return the fraction of each node's capacity that holds one lost node's shards in any order of repair.

    A shard can move only to the `spare_count` nodes that lack its blob. It suffices that their reserves
    together hold a whole node's shards, or that each of them can hold a shard of every blob (journal/211).
    """
    spare_count = node_count - shard_count
    if spare_count <= 0:
        return REPAIR_RESERVE_FRACTION
    return max(REPAIR_RESERVE_FRACTION, min(1 / (spare_count + 1), spare_count / node_count))


class DiskQuota:
    """A storage node's account of its used and reserved space.

    A shard counts as used from the moment that it is admitted.
    """

    def __init__(self, replica: LedgerReplica, files: ShardFiles) -> None:
        self._replica, self._files = replica, files
        self.trash_bytes = 0

    def compute_max_file_bytes(self, purpose: Purpose) -> int:
        """Return the size of the largest shard file under the current code. Repair outlasts a task."""
        definitions = self._replica.list_definitions(includes_finished=purpose == "repair")
        length = max(item.max_payload_length for item in definitions)
        shape = PayloadShape(0, length // 4, 4)
        return compute_file_size(BlobHeader(0, MODEL_MEMBER, shape, self._replica.config.storage.code))

    def _get_disk_free_bytes(self) -> int:
        disk = os.statvfs(self._files.directory.parent)
        return disk.f_bavail * disk.f_frsize if disk.f_blocks else UNKNOWN_FREE_BYTES

    def get_usage(self) -> tuple[int, int]:
        """Return the used and the free bytes."""
        totals = self._replica.database.get_totals()
        used_bytes = totals.assigned_bytes + totals.unassigned_bytes + self.trash_bytes
        free_bytes = self._get_disk_free_bytes() - DATABASE_RESERVE_BYTES
        if (capacity := self._replica.config.storage.node_capacity_bytes) is not None:
            free_bytes = min(free_bytes, capacity - used_bytes)
        return used_bytes, max(free_bytes, 0)

    def _get_reserve_fraction(self) -> float:
        """Inactive nodes may also count, so that a loss never releases to updates what its repair needs.

        A member can register nodes without disks, so those by which it exceeds every other may not count.
        """
        config = self._replica.config
        counts = sorted(sum(node.state == "active" for node in item.storage_nodes) for item in config.members)
        active_count = sum(counts[:-1]) + counts[-2]
        return max(
            compute_reserve_fraction(node_count, config.storage.code.shard_count)
            for node_count in range(active_count, len(config.nodes) + 1)
        )

    def has_capacity(self, size: int, purpose: Purpose) -> bool:
        used_bytes, free_bytes = self.get_usage()
        reserve = 0.0 if purpose == "model" else MODEL_RESERVE_SHARDS * self.compute_max_file_bytes("model")
        if purpose == "update":
            reserve += self._get_reserve_fraction() * (used_bytes + free_bytes)
        return size + reserve <= free_bytes

    async def purge_trash(self, min_age_seconds: float) -> None:
        self.trash_bytes = await asyncio.to_thread(self._files.purge_trash, min_age_seconds)

    async def check_disk_space(self, size: int) -> None:
        """Raise UnavailableError unless `size` bytes are free. A full disk loses its trash first."""
        if self._get_disk_free_bytes() < size + DATABASE_RESERVE_BYTES:
            await self.purge_trash(0)
        if (free_bytes := self._get_disk_free_bytes()) < size:
            raise UnavailableError(f"its disk has {free_bytes} bytes free, and its database needs {size}")

    async def check_capacity(self, size: int, purpose: Purpose) -> None:
        """Raise UnavailableError unless `size` more bytes fit, with the trash emptied if need be."""
        if self.has_capacity(size, purpose):
            return
        if self.trash_bytes:
            await self.purge_trash(0)
        if not self.has_capacity(size, purpose):
            message = f"the node has {self.get_usage()[1]} bytes free, too few for a new {purpose} shard"
            raise UnavailableError(message, "no_capacity")
