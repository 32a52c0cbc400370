"""The voiding of a node's receipts for shards that its data directory may have lost.

No repair covers a shard before its certificate, so those receipts must not commit. A restored backup looks
like an intact directory, so every start voids them.
"""

import asyncio
import logging
import os
from pathlib import Path

from fedvault.errors import RefusedError
from fedvault.formats.encoding import Tag
from fedvault.formats.repair import EmptyStartRecord
from fedvault.runtime.files import sync_directory
from fedvault.runtime.tasks import sleep_until_tick
from fedvault.services.owner_marker import (
    MARKER_NAME,
    UNUSED_KEY_FILE_NAME,
    DirectoryOwner,
    check_marker,
    write_marker,
)
from fedvault.services.storage.node import NodeContext

MARKER_CHECK_SECONDS = 2.0

logger = logging.getLogger(__name__)


def claim_first_start(directory: Path) -> bool:
    """Return whether `cluster init` has created the node, and it has never been ready."""
    try:
        (directory / UNUSED_KEY_FILE_NAME).unlink()
    except OSError:
        return False
    sync_directory(directory)
    return True


async def void_receipts(node: NodeContext) -> None:
    """Commit an EmptyStartRecord. A refusal, as of an exhausted budget, sets `node.has_stale_receipts`."""
    if node.replica.config.version <= 2:
        return
    value = node.node_id, node.replica.config.nodes[node.node_id].empty_start_count
    signature = node.key.sign(Tag.EMPTY_START, node.consortium_id, value)
    try:
        proof = await node.ledger.submit_record(EmptyStartRecord(*value, signature))
    except RefusedError as error:
        if not node.has_stale_receipts:
            logger.error("signing no receipt until the ledger voids the earlier ones: %s", error)
        node.has_stale_receipts = True
    else:
        await node.follower.wait_for_height(proof.header.height, None)
        node.has_stale_receipts = False


class MarkerWatcher:
    """Repeats a refused EmptyStartRecord, and commits one if the marker disappears while the node runs.

    A marker that has disappeared is not written again, so DiskCheck reports the fault until a restart.
    """

    def __init__(self, node: NodeContext, owner: DirectoryOwner) -> None:
        self._node, self._owner, self._directory = node, owner, node.files.directory.parent
        self._is_adoption_pending = node.has_stale_receipts
        self._had_marker = self._has_marker()

    def _has_marker(self) -> bool:
        return os.path.exists(self._directory / MARKER_NAME)

    async def watch_marker(self) -> None:
        await sleep_until_tick(MARKER_CHECK_SECONDS)
        node, has_marker = self._node, await asyncio.to_thread(self._has_marker)
        if node.has_stale_receipts or (self._had_marker and not has_marker):
            await void_receipts(node)
        if self._is_adoption_pending and not node.has_stale_receipts:
            self._is_adoption_pending = False
            # Another server's disk may have been mounted since the start.
            if not check_marker(self._directory, self._owner):
                write_marker(self._directory, self._owner)
            has_marker = self._has_marker()
        self._had_marker = has_marker
