"""The erasure of uploads that were never certified.

An interrupted submission of an erased update leaves such a blob, with another shard root. A file whose header
has the erased fingerprint is deleted at once, because the ledger never certifies that fingerprint again. Not
every file has a fingerprint, so a node also erases from its trash every uncertified upload of that member and
task, up to the erasure's round. Outside the trash, a file with neither a fingerprint nor a sender is only
reported: it may be a shard of another update, which a lost block has certified.

The same update has another fingerprint under other masks, so every uncertified masked upload of that member
and task is erased, up to the erasure's round. Its masks fit only the other updates of its own round, so no
later round can use it, even if a lost block has certified it.
"""

import asyncio
import logging

from fedvault.errors import FedvaultError, UnavailableError
from fedvault.formats.blobs import Blob
from fedvault.formats.requests import BlobQuery
from fedvault.formats.round_ids import DEFAULT_TASK
from fedvault.formats.state import BlobEntry
from fedvault.runtime.tasks import run_with_timeout, sleep_until_tick
from fedvault.services.storage.maintenance.collector import (
    COLLECTION_INTERVAL_SECONDS,
    RETRY_SECONDS,
    TRASH_SECONDS,
)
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
        # The unassigned files that were checked against `_erasure_count` erased blobs and fingerprints.
        self._checked_keys: set[ShardKey] = set()
        self._erasure_count = 0

    async def _is_uncertified(self, blob: Blob) -> bool:
        """The validators decide, because a node also has spare copies of the member's certified updates."""
        node, query = self._node, BlobQuery(blob.header.round_id, blob.header.member)
        entry: BlobEntry | None = await run_with_timeout(
            node.ledger.run_query(query, BlobEntry | None, node.replica.for_task(DEFAULT_TASK)),
            QUERY_TIMEOUT_SECONDS,
        )
        return entry is None or entry.blob != blob

    def _has_round_ended(self, key: ShardKey) -> bool:
        return key.round_number < self._node.replica.get_round_number(key.task)

    def _precedes_erasure(self, key: ShardKey, blob: Blob) -> bool:
        return key.round_number <= self._node.replica.erasure_rounds.get((key.task, blob.header.member), -1)

    def _is_masked(self, blob: Blob) -> bool:
        """A task can have plaintext rounds before its masked ones, so the blob's shape decides."""
        if (head := self._node.replica.find_any_task(blob.header.task)) is None:
            return False
        definition = self._node.replica.genesis.get_definition(head.config)
        return blob.header.size == definition.masked_shape != definition.update_shape

    async def _find_erased_upload(self, key: ShardKey, *, is_in_trash: bool = False) -> Blob | None:
        """Return the blob of the file `key` if it is uncertified, and an erasure deletes it."""
        node = self._node
        try:
            consortium_id, blob = await asyncio.to_thread(
                node.files.read_metadata, key, is_in_trash=is_in_trash
            )
            fingerprint = await asyncio.to_thread(
                node.files.read_fingerprint, blob, key, is_in_trash=is_in_trash
            )
        except DamagedShardError:
            return None
        is_erased = (blob.header.member, fingerprint) in node.replica.erased_fingerprints or (
            self._precedes_erasure(key, blob)
            and self._has_round_ended(key)
            and (fingerprint is None or self._is_masked(blob))
        )
        if not (is_erased and consortium_id == node.consortium_id and await self._is_uncertified(blob)):
            return None
        if fingerprint is None and not is_in_trash and not node.database.count_sender_shards(key):
            logger.warning(
                "keeping %s, which may be an upload of an erased update of %s; delete it unless the ledger "
                "has lost blocks of that round",
                node.files.get_path(key),
                blob.header.member,
            )
            return None
        return blob

    async def _is_covered(self, key: ShardKey) -> bool:
        if await self._find_erased_upload(key, is_in_trash=True):
            return True
        try:
            _, blob = await asyncio.to_thread(self._node.files.read_metadata, key, is_in_trash=True)
        except DamagedShardError:
            return False
        if not self._precedes_erasure(key, blob):
            return False
        if not self._has_round_ended(key):
            raise UnavailableError(f"this node has not seen the round of {key.file_name} end")
        return await self._is_uncertified(blob)

    async def _erase_unassigned_files(self) -> Exception | None:
        """Check the files that the collector has not moved to the trash. Return the last error."""
        node, failure = self._node, None
        # Release 0.2 recorded only an erasure's blob, and not its fingerprint.
        if not (erasure_count := len(node.replica.erased_blobs) + len(node.replica.erased_fingerprints)):
            return None
        keys = node.database.list_keys_without_entry()
        self._checked_keys.intersection_update(keys if erasure_count == self._erasure_count else ())
        self._erasure_count = erasure_count
        for key in keys - self._checked_keys:
            if key in node.incoming:
                continue
            has_round_ended = self._has_round_ended(key)
            try:
                if blob := await self._find_erased_upload(key):
                    await asyncio.to_thread(node.files.erase_file, key)
                    node.cache.evict_shard(blob, key.shard_index)
                    node.database.delete_unassigned(key)
                    logger.info("erased the uncertified %s", key.file_name)
                elif has_round_ended and node.files.get_size(key) is not None:
                    self._checked_keys.add(key)
            except (FedvaultError, OSError) as error:
                failure = error
        return failure

    async def _erase_trash_files(self) -> Exception | None:
        """Check the trash if it has new files, or the ledger new erasures. Return the last error."""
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
            if not failure:
                self._counts = counts
        return failure

    async def erase_uploads(self) -> None:
        """Run one pass, and pause."""
        failures = [await self._erase_unassigned_files(), await self._erase_trash_files()]
        for failure in filter(None, failures):
            logger.warning("cannot erase every uncertified upload yet: %s", failure)
        await sleep_until_tick(RETRY_SECONDS if any(failures) else COLLECTION_INTERVAL_SECONDS)
