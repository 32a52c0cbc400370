"""The erasure of uploads that were never certified, which the collector moves to the trash.

An interrupted submission of an erased update leaves such a blob, with another shard root. Its fingerprint is
encrypted, so a node erases every uncertified upload of that member and task, up to the erasure's round.
"""

import asyncio
import logging

from fedvault.errors import FedvaultError, UnavailableError
from fedvault.formats.requests import BlobQuery
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.formats.state import BlobEntry
from fedvault.runtime.tasks import run_with_timeout
from fedvault.services.storage.collector import COLLECTION_INTERVAL_SECONDS, RETRY_SECONDS, TRASH_SECONDS
from fedvault.services.storage.node import QUERY_TIMEOUT_SECONDS, NodeContext
from fedvault.services.storage.shard_files import DamagedShardError, ShardKey

logger = logging.getLogger(__name__)


class UploadEraser:
    def __init__(self, node: NodeContext) -> None:
        self._node = node
        # The counts of erasures and of collected files before the latest complete pass.
        self._counts = 0, 0
        # The trash's files that the known erasures do not cover.
        self._spared_keys: set[ShardKey] = set()

    async def _is_covered(self, key: ShardKey) -> bool:
        """The validators decide, because the trash also has copies of the member's certified updates."""
        node, replica = self._node, self._node.replica
        try:
            _, blob = await asyncio.to_thread(node.files.read_metadata, key, is_in_trash=True)
        except DamagedShardError:
            return False
        if key.round_number > replica.erasure_rounds.get((key.task, blob.header.member), -1):
            return False
        if key.round_number >= replica.get_round_number(key.task):
            raise UnavailableError(f"this node has not seen the round of {key.file_name} end")
        query = BlobQuery(key.round_id, blob.header.member)
        entry: BlobEntry | None = await run_with_timeout(
            node.ledger.run_query(query, BlobEntry | None, replica.for_task(DEFAULT_TASK)),
            QUERY_TIMEOUT_SECONDS,
        )
        return entry is None or entry.blob != blob

    async def erase_uploads(self) -> None:
        """Check the trash if it has new files, or the ledger new erasures, and pause."""
        node, failure = self._node, None
        counts = len(node.replica.erased_blobs), node.counters["collected_shards"]
        if counts[0] and counts != self._counts:
            keys = await asyncio.to_thread(node.files.list_trash_keys)
            self._spared_keys.intersection_update(keys if counts[0] == self._counts[0] else ())
            for key in keys - self._spared_keys:
                try:
                    if await self._is_covered(key):
                        await asyncio.to_thread(node.files.erase_file, key, is_in_trash=True)
                        logger.info("erased the uncertified %s", key.file_name)
                    else:
                        self._spared_keys.add(key)
                except (FedvaultError, OSError) as error:
                    failure = error
            await node.quota.purge_trash(TRASH_SECONDS)
            if failure:
                logger.warning("cannot erase every uncertified upload yet: %s", failure)
            else:
                self._counts = counts
        await asyncio.sleep(RETRY_SECONDS if failure else COLLECTION_INTERVAL_SECONDS)
