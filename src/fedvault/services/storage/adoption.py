"""Adoption of a data directory without a marker: a new one, one from release 0.1, or a damaged one.

A shard file does not name its node, and the database may have been derived after the disk was swapped. So the
owner is the node to which the ledger assigns most of the files.
"""

import asyncio
import logging
import os
import random
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

from fedvault.errors import InvalidInputError
from fedvault.remote.ledger_client import LedgerClient
from fedvault.services.owner_marker import DirectoryOwner, ForeignDirectoryError, write_marker
from fedvault.services.storage.assignments import FIRST_POSITION
from fedvault.services.storage.node import NodeContext
from fedvault.services.storage.shard_files import DamagedShardError, ShardKey
from fedvault.services.storage.stale_receipts import void_receipts

SAMPLE_SIZE = 32
# A node that has all of its own shards may have a few of one other node's too, from hedged uploads.
MAX_DUPLICATE_COUNT = 7
# The Unix time at which the node found its directory empty, although the ledger assigned it shards.
DATA_LOSS_PROPERTY = "data_loss_time"

logger = logging.getLogger(__name__)


def check_mounted(directory: Path, fstab_path: Path = Path("/etc/fstab")) -> None:
    """Raise InvalidInputError if `directory` is at or below a mount point of `fstab_path` that is unused."""
    ancestors = {str(path) for path in (directory.resolve(), *directory.resolve().parents)}
    if (
        unmounted := (ancestors & _read_mount_points(fstab_path))
        - _read_mount_points(Path("/proc/mounts"))
        - {"/"}
    ):
        raise InvalidInputError(
            f"{max(unmounted)} is not mounted, so the shards would fill another filesystem; mount it, or "
            f"remove it from {fstab_path}"
        )


def _read_mount_points(path: Path) -> set[str]:
    with suppress(OSError):
        rows = (line.split() for line in path.read_text(errors="surrogateescape").splitlines())
        fields = (row[1] for row in rows if len(row) > 1 and not row[0].startswith("#"))
        return {os.path.normpath(field.replace(r"\040", " ")) for field in fields}
    return set()


async def _identify_file_owner(node: NodeContext, ledger: LedgerClient, key: ShardKey) -> str | None:
    """Return the name of the node or the foreign consortium that the file `key` belongs to, if any."""
    with suppress(DamagedShardError):
        consortium_id, _ = await asyncio.to_thread(node.files.read_metadata, key)
        if consortium_id != node.consortium_id:
            return f"consortium {consortium_id.hex()[:16]}"
    entry = await node.fetch_entry(ledger, ledger.head, key)
    if entry is None or entry.generations[key.shard_index] != key.generation:
        return None
    holder = ledger.head.config.nodes.get(entry.holders[key.shard_index])
    return holder.name if holder else None


async def _check_files(node: NodeContext, keys: list[ShardKey]) -> None:
    replica, counts = node.replica, Counter[str]()
    await node.ledger.read_barrier()
    for key in keys:
        if name := await _identify_file_owner(node, node.ledger, key):
            counts[name] += 1
    is_complete = all(map(replica.is_file_present, node.database.list_assignments(FIRST_POSITION)))
    max_count = max(counts.total() / 2, MAX_DUPLICATE_COUNT if is_complete else 0)
    for name, count in counts.items():
        if name != replica.config.nodes[node.node_id].name and count > max_count:
            description = f"{name}, as do {count} of {len(keys)} sampled shard files"
            raise ForeignDirectoryError(node.files.directory.parent, description)


async def adopt_directory(node: NodeContext, owner: DirectoryOwner) -> None:
    """Void the receipts and write the marker, or raise ForeignDirectoryError.

    The replica must have caught up. Shard files do not prove that the directory is intact: a node whose disk
    is emptied while it runs restores shards into it.
    """
    path = node.files.directory.parent
    if keys := await asyncio.to_thread(node.files.list_keys):
        await _check_files(node, random.sample(keys, min(len(keys), SAMPLE_SIZE)))
    elif shard_count := node.database.get_totals().assigned_count:
        logger.error("%s has none of its %d shards; check that its disk is mounted", path, shard_count)
        node.database.put_property(DATA_LOSS_PROPERTY, time.time())
    await void_receipts(node)
    if not node.has_stale_receipts:
        write_marker(path, owner)
