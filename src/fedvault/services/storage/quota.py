"""Capacity. Updates stop first and repair next, so a full node can still store a round's model."""

import asyncio
import os
import time
from collections import defaultdict
from functools import lru_cache
from pathlib import Path
from statistics import median_high
from typing import Literal, TypeAlias

from blake3 import blake3

from fedvault.errors import UnavailableError
from fedvault.formats.blobs import MODEL_MEMBER, BlobHeader, PayloadShape
from fedvault.formats.config import StorageParameters
from fedvault.ledger.storage.placement import count_by_owner
from fedvault.services.storage.archive.shard_archive import ShardArchive
from fedvault.services.storage.replica import LedgerReplica
from fedvault.services.storage.shard_files import ShardFiles
from fedvault.shards.file_layout import compute_file_size

Purpose: TypeAlias = Literal["update", "repair", "model"]

REPAIR_RESERVE_FRACTION = 0.1
MODEL_RESERVE_SHARDS = 2
DATABASE_RESERVE_BYTES = 16 * 2**20
# The free space assumed for a filesystem that reports no size. A write that does not fit is still refused as
# no_capacity.
UNKNOWN_FREE_BYTES = 2**50
# Above this part of the room for updates, repair waits for the archive's moves, so that updates still fit.
MAX_BACKLOG_USAGE = 0.6
BACKLOG_WAIT_SECONDS, BACKLOG_POLL_SECONDS = 5.0, 0.05
BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")


@lru_cache(maxsize=4)
def count_capped_nodes(regions: tuple[tuple[int, ...], ...], storage: StorageParameters) -> int:
    """Return the most nodes, other than holders, that the caps can deny the last shard of a blob.

    `regions` has each member's node count, by region and in descending order.
    """
    # By the number of shards placed in the regions so far.
    capped_counts = [0] * storage.code.shard_count
    for node_counts in regions:
        # The same for this region alone. Its largest members reach their cap first.
        options = [0]
        for node_count in node_counts:
            options += [options[-1]] * min(node_count, storage.member_cap)
            options[-1] += max(node_count - storage.member_cap, 0)
        if len(options) > storage.region_cap:
            options[storage.region_cap :] = [sum(node_counts) - storage.region_cap]
        capped_counts = [
            max(capped_counts[total - count] + option for count, option in enumerate(options[: total + 1]))
            for total in range(len(capped_counts))
        ]
    return capped_counts[-1]


def compute_reserve_fraction(node_count: int, shard_count: int, capped_count: int = 0) -> float:
    """Return the fraction of each node's capacity that holds one lost node's shards in any order of repair.

    A shard can move only to the `spare_count` nodes that lack its blob, of which the caps can exclude
    `capped_count`. It suffices that the others' reserves together hold a whole node's shards, or that each
    node can hold a shard of every blob (journal/211).
    """
    spare_count = node_count - shard_count
    if spare_count <= 0:
        return REPAIR_RESERVE_FRACTION
    target_count = max(spare_count - capped_count, 1)
    return max(REPAIR_RESERVE_FRACTION, min(1 / (target_count + 1), spare_count / node_count))


@lru_cache(maxsize=4)
def compute_disk_id(device: int) -> int:
    """Return a number for that filesystem of this host. The containers of a host share its boot id."""
    try:
        host = BOOT_ID_PATH.read_text()
    except OSError:
        host = os.uname().nodename
    # A gauge is a float, which holds 6 bytes exactly.
    return int.from_bytes(blake3(f"{host} {device}".encode()).digest(6))


class DiskQuota:
    """A storage node's account of its used and reserved space.

    A shard counts as used from the moment that it is admitted. With an archive, it counts only while it
    is on the disk, because the assigned shards need not fit there.
    """

    def __init__(
        self, replica: LedgerReplica, files: ShardFiles, archive: ShardArchive | None = None
    ) -> None:
        self._replica, self._files, self._archive = replica, files, archive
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
        if self._archive:
            archived = self._archive.index.get_totals()
            used_bytes += archived.local_bytes - totals.assigned_bytes - archived.spare_bytes
        free_bytes = self._get_disk_free_bytes() - DATABASE_RESERVE_BYTES
        if (capacity := self._replica.config.storage.node_capacity_bytes) is not None:
            free_bytes = min(free_bytes, capacity - used_bytes)
        return used_bytes, max(free_bytes, 0)

    def _get_reserve_fraction(self) -> float:
        """Inactive nodes may also count, so that a loss never releases to updates what its repair needs.

        A member can register nodes without disks, so those beyond the median member's count may not count.
        """
        config = self._replica.config
        counts = count_by_owner(config, (key for key, node in config.nodes.items() if node.state == "active"))
        limit, regions = median_high(counts.values() or [0]), defaultdict(list)
        for name, count in counts.most_common():
            regions[config.members_by_name[name].region].append(min(count, limit))
        active_count = sum(map(sum, regions.values()))
        capped_count = count_capped_nodes(tuple(map(tuple, regions.values())), config.storage)
        return max(
            compute_reserve_fraction(node_count, config.storage.code.shard_count, capped_count)
            for node_count in range(active_count, len(config.nodes) + 1)
        )

    def _compute_room(self, used_bytes: int, free_bytes: int, purpose: Purpose) -> float:
        """Return the free bytes beyond the reserves that `purpose` may not use."""
        reserve = 0.0 if purpose == "model" else MODEL_RESERVE_SHARDS * self.compute_max_file_bytes("model")
        if purpose == "update":
            reserve += self._get_reserve_fraction() * (used_bytes + free_bytes)
        return free_bytes - reserve

    def _compute_reserve_bytes(self) -> float:
        return self._get_reserve_fraction() * sum(self.get_usage())

    def _count_transit_bytes(self, archive: ShardArchive) -> int:
        """Return the bytes that will soon leave the disk, if the archive works.

        An unassigned file is either deleted, or committed and then free to move.
        """
        totals = archive.index.get_totals()
        unassigned_bytes = self._replica.database.get_totals().unassigned_bytes - totals.spare_bytes
        return unassigned_bytes + (totals.local_bytes if archive.has_backlog else 0)

    def has_capacity(self, size: int, purpose: Purpose) -> bool:
        """Bytes on their way to the archive count against the repair reserve first, not against updates."""
        room_bytes, archive = self._compute_room(*self.get_usage(), purpose), self._archive
        if size > room_bytes and purpose == "update" and archive and archive.can_move:
            room_bytes += min(self._count_transit_bytes(archive), self._compute_reserve_bytes())
        return size <= room_bytes

    def compute_usage_fraction(self) -> float:
        """Return the part of the room for updates that shards take, with the trash emptied."""
        used_bytes, free_bytes = self.get_usage()
        room_bytes = used_bytes + self._compute_room(used_bytes, free_bytes, "update")
        return (used_bytes - self.trash_bytes) / room_bytes if room_bytes > 0 else 1.0

    async def _wait_for_archive(self, archive: ShardArchive) -> None:
        """A repair of years of shards can arrive faster than they move on, which they do once committed.

        If nothing can move by the deadline, repair goes on until the uncommitted shards fill its reserve.
        """
        deadline = time.monotonic() + BACKLOG_WAIT_SECONDS
        while archive.can_move and self.compute_usage_fraction() > MAX_BACKLOG_USAGE:
            if time.monotonic() > deadline:
                if archive.has_backlog or self._count_transit_bytes(archive) >= self._compute_reserve_bytes():
                    raise UnavailableError("the node must first move shards to its archive", "no_capacity")
                return
            archive.move_needed.set()
            await asyncio.sleep(BACKLOG_POLL_SECONDS)

    def get_room_gauges(self) -> dict[str, float]:
        """Return the bytes that updates may still take, with the trash emptied.

        `disk_room_bytes` ignores `node_capacity_bytes`. Nodes with an equal `disk_id` compete for it.
        """
        used_bytes, free_bytes = self.get_usage()
        disk_free_bytes = self._get_disk_free_bytes() - DATABASE_RESERVE_BYTES
        gauges = {
            key: max(self._compute_room(used_bytes, size, "update") + self.trash_bytes, 0.0)
            for key, size in (("room_bytes", free_bytes), ("disk_room_bytes", disk_free_bytes))
        }
        return gauges | {"disk_id": compute_disk_id(os.stat(self._files.directory.parent).st_dev)}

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
        if self._archive and purpose == "repair":
            await self._wait_for_archive(self._archive)
        if self.has_capacity(size, purpose):
            return
        if self.trash_bytes:
            await self.purge_trash(0)
        if not self.has_capacity(size, purpose):
            message = f"the node has {self.get_usage()[1]} bytes free, too few for a new {purpose} shard"
            raise UnavailableError(message, "no_capacity")
